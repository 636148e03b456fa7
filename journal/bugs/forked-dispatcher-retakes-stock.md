# A dispatcher on the shorter branch takes its own queued stock again

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** Long after a fork, one unit gave two goes for the last 100.

**Cause.** An entry of the unit counted if it was long enough, on whatever branch.

**Fix.** An entry counts only if it lies on the unit's own log, by root. The hub waits by size, so the read is
made again until it has the records or `--fresh` is over. See [reading and then writing](../read-then-write.md).

**Test.** `OwnRecordsTest.aLongerBranchDoesNotStandInForQueuedTakes`. It fails without the fix. The script
exits with 0.

**Cost.** None.
