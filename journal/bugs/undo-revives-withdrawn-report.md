# An undo brings back a report that had been withdrawn

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** R1 was open again.

**Cause.** `RestoredReports` ignored `supersedes`, and took a retry for the unit's last word.

**Fix.** It honours both. With `--hub` it also honours other units' records; [without, it
cannot](undo-revives-report-that-another-unit-withdrew.md).

**Test.** `ImportHistoryTest.anUndoBringsBackNoReportThatWasWithdrawn`. The script `undo-revives-withdrawn-report`
now exits with 0.
