# A unit whose disk is quite full cannot fill a pouch

Status: fixed

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it shows.** `put` ends with `No space left on device`, and exits with 1. Nothing is lost, and it works once a few kB are free.

**Cause.** Records may leave only once the unit has noted that durably, and the note is a new file.

**Fix.** The note must not be skipped, or late encryption could fork the log. So an open unit keeps a spare file of two blocks, and deletes it to make room for the note. One block passed the test, but on a real full file system only the first `put` worked. A place in the outbox's header would have changed a stored format.

**Test.** `PouchModelTest.aUnitWithAFullDiskFillsAPouch`.
