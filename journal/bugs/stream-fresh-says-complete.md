# A stream drops its need to be fresh

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** It said `provisional`, and half a second later `complete`.

**Cause.** As in [cursor-fresh-says-complete](cursor-fresh-says-complete.md).

**Fix.** The same. The heartbeat now goes by time, since a poll may wait.

**Test.** `FollowerTruthTest.aNeedToBeFreshHoldsUntilAPageMeetsIt`. The script `stream-fresh-says-complete` now
exits with 0.
