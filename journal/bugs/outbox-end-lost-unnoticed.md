# An outbox whose whole end is wiped looks as if it had ended earlier

Status: open

Found by reading the code while outbox-rot-drops-queued was fixed.

**How it showed.** If a disk or a person removes the last records together with every frame after them,
nothing in the folder says that they were queued. The same holds for rot in the very last append, if a power cut
also took the unsynced marks after it.

**Cause.** The marks live in the same files as the records.

**Why it stays.** Nothing can bring the records back, so a fix could only say that they are gone. The folder is the same, byte
for byte, as a backup from before that append, which must open. A second file for the marks would catch a wipe that spares that
file, but a backup of a running unit may have it newer than the segments, and would then be refused with its queued records in
it: see [the outbox's recovery](../outbox-recovery.md). That was weighed and not built. Records that had reached a hub are not lost,
and the unit moves up past them.

**Test.** `OutboxTest.anOutboxWhoseEndIsWipedSaysThatItIsDamaged`, expected to fail.
