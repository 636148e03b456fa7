# An outbox whose whole end is wiped looks as if it had ended earlier

Status: open

Found by reading the code while outbox-rot-drops-queued was fixed.

**How it showed.** Not run. If a disk or a person removes the last records together with every frame after them,
nothing in the folder says that they were queued. The same holds for rot in the very last append, if a power cut
also took the unsynced marks after it.

**Cause.** The marks live in the same files as the records.

**Where it stands.** A second place for the marks was weighed and not built: see [the outbox's
recovery](../outbox-recovery.md). Such a folder is the same, byte for byte, as a backup or a torn write.

**Test.** None.
