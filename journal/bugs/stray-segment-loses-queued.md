# A segment of another copy makes queued records count as saved

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** `flush` exited with 0, and the queued record was at no hub.

**Cause.** Recovery believed the marks of the last file without checking that the earlier ones lead to it.

**Fix.** A header now says where the file before it ends. `SegmentChain` compares that at each opening, and
replays a file that does not fit. If records could be lost, commands stop and name both files.
Files that 0.1 or 0.2 wrote lack that header, and [stay open to it](old-stray-segment-passes-for-restore.md).

**Test.** `OutboxTest.aSegmentOfAnotherCopyIsNamedAndSavesNothing`. It was seen to fail at f41f734.
`OldOutboxTest` has the old headers. The script exits with 0.

**Cost.** New segments have version 2, which 0.2 refuses to open. Each opening reads every header.
