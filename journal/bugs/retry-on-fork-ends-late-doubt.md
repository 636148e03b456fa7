# A retry on another branch ends the doubt that a late delivery raised

Status: fixed

**Found by** an independent test of sums, at c34b17a5.

**How it showed.** A queued delivery of 100 was counted, and put the resolved sum in doubt when it came. An app retried its id at the unit's restored device. The doubt went, and the sum was 300 for 200.

**Cause.** The retry had the lower position, so it counted, and it was dated after the count. Only counted records were tested for being older.

**Fix.** A record that loses its request id to another branch is tested too, unless it lies within an entry that the correction read.

**Cost.** A right sum is in doubt, until the next `resolve`, if the correction saw the retry and the original comes afterwards.

**Test.** `DoubtRulesTest.alsoIfARetryOnAnotherBranchCountsInItsPlace`, seen to fail without the fix.
