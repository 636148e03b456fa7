# A hub never starts if every sector of its new store is bad

Status: fixed

**Found by** seeds 821684 and 821833 of the fault simulator.

**How it showed.** The store had one or two sectors with content, and none could be read. Each start said "most reads of the disk fail".

**Cause.** With nothing readable to compare them with, bad sectors passed for an outage. The fix of `flaky-reads-lose-intact-hubs` had widened that to a store
with only `synced`. Once a store has made its `reserve`, there is always something to compare with.

**Fix.** If under four sectors were tried and all failed, the store writes a new file and reads it back. If that works, they are bad sectors.

**Test.** `BadSectorTest.aNewStoreWhoseEverySectorIsBadStillOpens`.
