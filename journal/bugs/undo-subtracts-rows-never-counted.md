# An undo subtracts rows that never counted

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** A sum of 800 became 300.

**Cause.** The opposites were made from the book's copy.

**Fix.** They are made from rows found in the log. Rows that the outbox does not show may be on another branch, so
the command asks for `--hub`. See [the log as the truth about imports](../imports-and-the-log.md).

**Test.** `ImportHistoryTest.withAHubAnImportThatWasLostIsUndoneBySubtractingNothing`. The script
`undo-subtracts-rows-never-counted` now exits with 0.
