# A decision during a refused append leaves the outbox "damaged"

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** After a clean restart the unit called its outbox damaged, and sent nothing.

**Cause.** A look at the outbox listed its files and then opened them in a way that creates, so it brought back,
empty, a file that a refused append had just deleted. Recovery stopped at that file.

**Fix.** Only `Segments.roll` creates a segment. Readers use `Disk.openExisting`, and a look that a writer
disturbs is made again. Recovery passes over empty files, which 0.2 may have left, and deletes them. That covers
every reader, `resolve` too, and any undo, that of a full disk too.

**Test.** `OutboxTest.aLookAtAnOutboxDoesNotBringBackAFileThatHasJustGone` and
`anEmptyFileAmongTheSegmentsCutsNothingOff`. Both were seen to fail at f41f734. The script exits with 0.

**Cost.** None.
