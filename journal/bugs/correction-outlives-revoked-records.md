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

**Limits.** A thief's record that gives way to an unseen one of the true branch leaves the count equal, and is missed.
Corrections of 0.2 do not say what they saw. If the excluded records are then carried to a new key, another unit's
correction is doubted though the sum is right.

**Test.** `DoubtRulesTest.aCorrectionIsInDoubtOnceARevocationExcludesWhatItSaw`. `IndexTest` holds the index to that rule on random logs.
