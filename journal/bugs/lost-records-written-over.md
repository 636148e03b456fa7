# A correction is not doubted if a restored unit writes over what it saw and the hubs lost

Status: fixed

**Found by** reading the fix of correction-outlives-lost-records. It was not run on processes.

**How it showed.** A correction sees a unit's record. Every hub loses it, and the unit is restored from before it. The correction is
then in doubt, as it should be. If nobody resolved that, and the unit wrote more records to the sum than were lost, the doubt went.

**Cause.** For a unit that is neither forked nor revoked, a correction was checked against the unit's whole part. A part that had more
records and went further passed for one that grew. So did any forked unit with enough records.

**Fix.** Each unit's records are added up as far as the correction saw, and the exception for a part that grew is gone. A forked unit
with more records there must have [a set of them that adds up](fork-hides-older-delivery.md). The merge must hold the records of a sum for this, which had been
judged too dear. [The time of a count](../time-of-a-count.md) needs them too, and gives the cost.

**Test.** `DoubtRulesTest.aCorrectionStaysInDoubtWhenOtherRecordsTakeThePlaceOfLostOnes` and `alsoOnAForkThatHasMoreRecordsThanItSaw` fail
with the exceptions put back. So does `CarriedStockModelTest` at seed 62, now that it restores units after a loss. It passed all 400
seeds until such a unit was also made to write a burst.
