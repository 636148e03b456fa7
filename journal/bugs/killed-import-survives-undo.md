# An undo misses the rows of an import that was killed

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** An app appended meanwhile. The undo exited with 0, and every row stood.

**Cause.** Record ids were worked out from where the log had ended before the append.

**Fix.** They are read from the log, by request id. See [the log as the truth about
imports](../imports-and-the-log.md).

**Test.** `ImportHistoryTest.anImportThatWasKilledAfterItsAppendIsFoundWhereverItLanded`. The script
`killed-import-survives-undo` now exits with 0.
