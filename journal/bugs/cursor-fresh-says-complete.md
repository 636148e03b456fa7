# `query --cursor --fresh` ends `complete` at a hub that is cut off

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** It lacked a record that was saved before it was asked.

**Cause.** Only the first page was asked to be fresh, even if it was not.

**Fix.** `ReadOptions.after` keeps the need until a page meets it.

**Test.** `FollowerTruthTest.aNeedToBeFreshHoldsUntilAPageMeetsIt`. The script `cursor-fresh-says-complete` now
exits with 0.
