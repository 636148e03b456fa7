# A unit whose disk is quite full cannot fill a pouch

Status: open

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it shows.** `put` ends with `No space left on device`, and exits with 1. Nothing is lost, and it works once a few kB are free.

**Cause.** Records may leave only once the unit has noted that durably, and the note is a new file.

**Why it is open.** The note must not be skipped, or late encryption could fork the log. It needs a place that is set aside ahead, such as in the outbox's header.

**Test.** `PouchModelTest.aUnitWithAFullDiskFillsAPouch`, which is expected to fail.
