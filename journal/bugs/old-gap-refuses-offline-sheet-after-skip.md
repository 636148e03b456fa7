# A skipped row and an old gap stopped every import with no hub

Status: fixed, before any release

**Found by** a tester's scripts, `old-gap-refuses-offline-sheet-after-skip` and `successor-reopens-skipped-road`.

**How it showed.** After `--older skip`, a unit whose outbox had any gap was refused the next version, even if every row had changed. A successor, whose outbox has no gap, wrote the skipped row instead.

**Cause.** [The check for lacking reports](restored-unit-reopens-road-at-second-import.md) judged the whole file before it had looked at a row, and knew nothing of earlier holders.

**Fix.** Each row is judged. A changed one is written, and one that the last version skipped is skipped again. Only an unchanged row on which the unit may have reported unseen is refused.

**Test.** `ImportedReportsTest.aSkippedRowStaysOutWithNoHubThoughItsReportWasDropped`.

**Cost.** With no hub, such a row stays out even if its report has since been withdrawn.
