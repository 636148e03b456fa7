# A signed batch is dropped in silence if its header and a slot of `synced` are both lost

Status: fixed

**Found by** the independent test of the core at 9e082f60, as a lead.

**How it showed.** With the newer slot rotten and the last batch's header zeroed, the store opened without that batch, and with no doubt.

**Cause.** The older slot was believed, and by it the batch had never been signed for.

**Fix.** With either slot lost, nothing in the segments is taken for a tear, as when the whole file is lost.

**Test.** `StoreDamageTest.norIsALastBatchThatLosesItsHeaderWhenASlotOfSyncedHasRotted`.

**Cost.** A hub with a rotten slot whose next batch is torn by a power cut becomes lost, and recovers.
