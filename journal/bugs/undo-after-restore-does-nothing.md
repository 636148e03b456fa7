# An undo after a restore supersedes only repeats

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** Import and undo both exited with 0, and the rows stood.

**Cause.** The rows that counted were in the part of the log that the restore had skipped.

**Fix.** A unit with a hole takes back `set` and `log` rows only with `--hub`. See [the log as the truth about
imports](../imports-and-the-log.md).

**Test.** `ImportHistoryTest.aRestoredUnitTakesBackRowsWhoseFirstUseItNeverSaw`. The script
`undo-after-restore-does-nothing` now exits with 0.
