# An edit did not count after its unit moved to a new key

Status: fixed

**Found by** a tester, with the script `edit-after-new-key-does-not-count`.

**How it showed.** An edit from 100 to 90 was told 201. The sum stayed 100, with `name_conflict`.

**Cause.** The successor knew only its own log, so the edit left the old key's record standing.

**Fix.** `carry` hands the old gateway's amounts and entries to the successor, as records that an edit must replace.
Reading the old log at a hub was rejected, since a unit with no token may read only its own.
Reports are not handed on: to supersede another unit's report settles it, and would bury the phone's earlier ones.

**Test.** `SubmissionsTest.anEditReplacesWhatEachEarlierKeyOfItsUnitWrote`, with seeded edits over five keys.

**Cost.** The doubt remains for a `set`, with no `carry`, and under a grant that forbids superseding. The phone still sends the earlier versions first.
