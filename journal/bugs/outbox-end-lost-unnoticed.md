# An outbox whose whole end is wiped looks as if it had ended earlier

Status: open

Found by reading the code while outbox-rot-drops-queued was fixed. Damage within a frame is now noticed. The rest cannot be.

**How it showed.** If a disk or a person removed the last records together with every frame after them, nothing in the folder
said that they were queued. On real processes, a last file that was cut in half opened without a word.

**Cause.** The marks of what is synced came only after the records, and went with them.

**The attempts.** Marks in any other place can be newer than the records in a backup of a running unit, which must still open.
Both places were built. A unit took 56 appends a second while it was backed up 60 times in each way:

| Where the marks are copied | Refused: `cp -a` | `tar` | `tar` into `gzip` | A cut is noticed |
|---|---|---|---|---|
| Nowhere | 0 | 0 | 0 | No |
| A second file | 0 | 1 | 58 | Yes |
| The start of the same file | 0 | 0 | 0 | Yes |

The last was kept, since a backup reads a file's start before its end. But `tar` takes the size before either, and may then wait.
We did not see that happen, and still believe the copy only if the file does not end with a whole frame. With that rule, none of 180
more backups was refused, and the cut was noticed.

**What cannot be fixed.** A file that goes back to the end of an earlier frame, or a last file that is deleted, leaves a folder that a
backup could have given byte for byte. No program can refuse the one and open the other. Nor is rot in the last append noticed if a
power cut took both of its unsynced marks, unless each append waited for a second sync. Records that had reached a hub are not lost,
and the unit moves up past them.

**Cost.** Each segment has 20 bytes more, and each sync writes one more block. Headers have version 3. Files of 0.1 and 0.2 get no copy.

**Test.** `OutboxTest.oneThatIsCutOrZeroedAnywhereInItsLastAppendSaysSo`, seen to fail without the copy.
`anOutboxWhoseEndIsWipedSaysThatItIsDamaged` puts an earlier file back, and is expected to fail. `OutboxModelTest` passed 401 seeds.
