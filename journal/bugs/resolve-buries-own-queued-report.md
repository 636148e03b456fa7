# `resolve --seen` buries a closure in the unit's own outbox

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** The road then got a go.

**Cause.** `resolve` read without the records that its own unit had queued.

**Fix.** It reads and writes as `decide` does, and refuses if the read lacks them, even a provisional one. See
[reading and then writing](../read-then-write.md).

**Test.** `OwnRecordsTest.aResolutionDoesNotBuryTheUnitsOwnQueuedReport`. It fails without the fix. The
script exits with 0.

**Cost.** None.
