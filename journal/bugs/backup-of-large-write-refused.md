# A `tar` of a unit that is writing is refused as damaged

Status: fixed

**Found by** a review of the fix for [a wiped end](outbox-end-lost-unnoticed.md), as a lead.

**How it showed.** A real unit took appends of 200 kB. An archive took the last file's size at a moment chosen to lie inside a write, and read
the file 0.2 s later, as `tar` does behind a full pipe. All 5 such backups were refused, and none of 5 whose size lay between two writes.
How often a plain `tar` meets that moment was not measured.

**Cause.** The backup ends inside a frame, and the marks at its start, which were read later, say that the frame was synced. A file that a disk
has cut short has the very same bytes.

**Fix.** What differs is the file. The marks are now stored with the time at which their file was made, which no copy shares. They are always believed
in that file. In any other they are believed unless its size is one that a running unit could have shown: the end of a frame, or the end
of a page within one. `ChannelFile` splits long writes at the ends of pages, so that there are no other such sizes.

| Other option, weighed on paper | Why not |
|---|---|
| Set the file's size before the write | `cp` reads to the end, and would copy zeros with sound frames after them |
| Marks in a file's name | A name that goes between listing and opening makes `tar` and `cp` fail |
| Never believe the marks at the end of a page | That is where file systems cut files, so real loss would pass |

**Cost.** Headers have version 4, and 8 bytes more. Each sync asks for the file's time. A cut at the end of a page goes unnoticed in a copy that no unit has
opened yet, and on a file system that keeps no time of creation, which is part of [a limit](outbox-end-lost-unnoticed.md). A backup with newer marks is still refused if it is written into the old file, which the
manual forbids, or if its size was taken during an append that was then undone.

**Test.** `OutboxTest.aSizeThatABackupMayHaveTakenIsDamageOnlyInTheFileThatWasWritten`, seen to fail without the fix. All 5 real backups now open.
