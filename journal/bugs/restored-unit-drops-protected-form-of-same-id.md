# A restored unit drops a protected form that reuses an id

Status: open

**Found by** a tester's script, `restored-unit-drops-protected-form-of-same-id`.

**How it shows.** After a restore, a "closed" form has the `instanceID` of a saved "open" one. It gets 201 instead of 409, and the road stays open. Release 0.4.0 does the same.

**Cause.** By a reading of the code, a step that is replayed from the log has no rules, so `Revision` takes the two forms for one.

**Test.** None in the repository.
