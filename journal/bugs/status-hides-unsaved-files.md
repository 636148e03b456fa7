# A unit's status leaves out its unsaved files

Status: fixed

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it showed.** A pouch saved a record and not its photo. `status` said `1 saved, 0 in the outbox`, so the tablet looked safe to wipe.

**Cause.** Only the JSON had the count.

**Fix.** The text has it too.

**Test.** `PouchCommandsTest.statusShowsAFileThatIsNotSaved`.
