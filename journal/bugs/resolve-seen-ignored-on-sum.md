# `resolve` ignores `--seen` on a sum

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** A withdrawal that came after the read was wiped out.

**Cause.** Only `set` candidates were checked.

**Fix.** Each unit's last record in a sum that is corrected or zeroed must be among those seen. A sum gives only
its position, which [let another branch pass](seen-misses-forked-delivery.md).

**Test.** `OwnRecordsTest.aSumIsCorrectedOnlyAsItWasSeenAndWithTheUnitsQueuedRecords`. It fails without
the fix. The script exits with 0.

**Cost.** None.
