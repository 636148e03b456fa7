# A `resolve` on a forked unit's shorter branch leaves a doubt

Status: fixed

**Found by** an independent test of sums, at 83cac42f.

**How it showed.** A unit resolved a sum, was restored from an older backup, and forked. It resolved the sum again. That exited with 0, and the
sum was right but still in doubt until another `resolve`.

**Cause.** [What a correction saw](../what-a-correction-saw.md#forks) of a forked unit's corrections and undos was judged by position and count. The new correction
itself raised the count, so an earlier one no longer passed for having seen the one before it.

**Fix.** A correction also saw each start that lies within an entry which it read. That is exact, since an entry has a root. The counts still serve where roots
cannot: for a retry that counts in place of what was seen, and for a unit that has only one branch left.

**Test.** `DoubtRulesTest.aCorrectionStillSawWhatItReadOfAUnitThatWritesOnAnotherBranch`, and `StockModelTest.alsoIfTheUnitThatResolvesHasForked`, which fails at seed 20
without the fix. Both models of stock pass 6,000 seeds.
