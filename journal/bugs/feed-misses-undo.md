# A follower misses the undo of an import

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** R12 stayed open for it.

**Cause.** As in [feed-misses-withdrawal](feed-misses-withdrawal.md).

**Fix.** The same.

**Test.** `FollowerTruthTest.aRecordOfAnotherKindSupersedesAListedOne`. The script `feed-misses-undo` now exits with
0.
