# `resolve` corrects a sum without the unit's queued records

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** The sum ended at another value than was given.

**Cause.** `resolve` read without the records that its own unit had queued.

**Fix.** It reads and writes as `decide` does, and refuses if the read lacks them, even a provisional one. See
[reading and then writing](../read-then-write.md).

**Test.** `OwnRecordsTest.aSumIsCorrectedOnlyAsItWasSeenAndWithTheUnitsQueuedRecords`. It fails without
the fix. The script exits with 0.

**Cost.** None.
