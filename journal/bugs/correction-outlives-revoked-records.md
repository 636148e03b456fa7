# A correction still counts after what it made up for is excluded

Status: fixed

**Found by** an independent test of the fixes to decisions, at ff3f4db3.

**How it showed.** A stolen unit took 1,000 of 100 on an override. The desk resolved the sum to 100, and the unit was
revoked. The sum was then 1,100 with no doubt, and a take of 900 was a go.

**Cause.** A correction is a difference. It was paired with later corrections and undos, but a revocation also takes
amounts back.

**Fix.** A correction says how many records of each unit it saw. If a revoked unit now has fewer that count up to that
position, the correction is in doubt, and another `resolve` ends that. Counting, and not comparing with the cut-off's
size, also finds a thief's branch that is shorter than the cut-off.

**Limits.** This missed a thief's record that gave way to an unseen one, and corrections of 0.2. It also doubted a right sum after a carry.
[One rule for stale batches](../stale-batches.md) has replaced it.

**Test.** `DoubtRulesTest.aCorrectionIsInDoubtOnceARevocationExcludesWhatItSaw`. `IndexTest` holds the index to that rule on random logs.
