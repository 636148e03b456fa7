# A replacement hub never counts once `--liars` was lowered

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** It waited for more settled hubs than there were.

**Cause.** It wanted one more than the largest `b` of any epoch.

**Fix.** Only the epoch that it follows and later ones count, since the hubs that it believes speak as members of
that epoch. The hand-over's model has it as `REPLACED_AFTER_FEWER_LIARS`, which stalls under the old rule.

**Test.** `OperatorTrustTest.aReplacementCountsAfterTheBudgetOfLiarsWasLowered`. The script
`new-hub-never-counts-after-fewer-liars` now exits with 0.
