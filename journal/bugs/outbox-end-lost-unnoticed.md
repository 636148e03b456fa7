# An outbox whose whole end is wiped looks as if it had ended earlier

Status: a limit, with a guard that apps can use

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
That [did refuse backups](backup-of-large-write-refused.md). The copy now also holds the time at which its file was made. So a cut anywhere in the
unit's own file is noticed, even at the end of a frame, and a backup still opens.

**Why the rest cannot be fixed.** What is left is a last file that is deleted, or put back whole to an earlier state, marks and all. The folder is then
one that an earlier backup gives byte for byte, and that backup must open. So the knowledge would have to lie outside the folder:

| Witness | What it gives |
|---|---|
| The hubs | In use. Records that had reached one are not lost, and the unit moves up past them. Those in question never did |
| A file elsewhere on the device | It cannot tell a wanted restore from a loss, and goes back too if the disk does |
| The times at which the other files were made | They tell a deleted file from a restore only if the restore made every file anew, which `rsync` does not |

None of them could bring the records back. Nor is rot in the last append noticed if a power cut took both of its unsynced marks, unless each append
waited for a second sync.

A cut at the end of a page is [like a backup too](backup-of-large-write-refused.md), in a copy that no unit has opened yet or on a file system that keeps no time of creation.

**Cost.** Each segment has 28 bytes more, and each sync writes one more block. Files of 0.1 and 0.2 get no copy.

**Test.** `OutboxTest.oneThatIsCutOrZeroedAnywhereInItsLastAppendSaysSo`, seen to fail without the copy.
`OutboxModelTest` passed 401 seeds.

**The witness that was left: the app.** It knows what it was told, and lies outside the folder. `append --expect ID` names the last record that it heard of,
and the unit refuses if its log has no such record. A bare `seq` would have been simpler, but another command can fill the lost positions before the app looks,
so the id has the root. Nothing is printed unless it is asked for, since programs compare `append`'s lines whole.
`OutboxTest.anOutboxWhoseEndIsWipedSaysSoToAnAppThatRemembersIt` replaces the test that was expected to fail, which asked the outbox to know by itself.
`WriteCommandsTest.anAppThatRemembersItsLastRecordLearnsThatARestoreLostIt` does it with a real backup. See also [backing up a unit](../unit-backup.md).
