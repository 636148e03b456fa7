# An import that was lost with its outbox cannot be repeated

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** After `data/` was moved aside, importing the file again wrote nothing, and said that it was
saved.

**Cause.** The book's positions were believed, and other records now had them.

**Fix.** An import is queued only if its last row is found in the log. Otherwise its rows are appended again under
the same request ids. See [the log as the truth about imports](../imports-and-the-log.md).

**Test.** `ImportHistoryTest.rowsThatWereLostWithTheOutboxAreWrittenAgainAndNeverSubtracted`. The script
`reimport-after-outbox-damage-lost` now exits with 0.
