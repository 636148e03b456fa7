# A hub that lacks a revocation lists excluded records as counted

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** The follower had passed the revocation elsewhere, and was never told to read again.

**Cause.** Only the roster's own log was held back.

**Fix.** Nothing is listed until the frontier has the cursor's roster.

**Test.** `FollowerTruthTest.aHubThatLacksTheCursorsRevocationListsNothing`. The script `feed-misses-revocation` now
exits with 0.
