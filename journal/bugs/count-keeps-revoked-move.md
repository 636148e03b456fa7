# A revocation could not remove what a count had added while it waited

**Found by** a reading of `SumHistory.moved`.

**How it showed.** A thief added 9,000 while a count of 600 waited. The sum stayed 9,600 after the revocation, with no doubt.

**Cause.** The moves of the wait become part of the count's amount.

**Fix.** The count includes each unit's last such move by its id. In version 2, that record is `crossed_count` once it no longer stands. Leaving the moves out of `covers` would give the right sum, but needs the root of a log just before a record, which a token for one kind cannot read.

**Test.** `CounterTest.aThiefsDeliveryOfTheWaitLeavesTheCountInDoubtOnceItIsExcluded`, and a case in `grants.txt`, which both checkers play.

**Cost.** The sum must be counted again. Counts of 0.4.0 name no moves.
