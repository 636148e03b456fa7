# Tests read before the hub had indexed

Status: fixed

**Found by** a run of all tests on a busy machine.

**How it showed.** `QueryFormatsTest.aRowHasOnlyItsOwnDoubtsAlsoOnALaterPage` got a provisional answer on a busy machine.

**Cause.** `RunningCluster.awaitCurrent` asked for a fresh proof, which does not wait for the index. An ordinary read waits only briefly, and then answers at what is indexed.

**Fix.** It asks a fresh query, which waits for both. That mends all twenty classes that use it. `HistoryFixturesTest` waited in the same way. `IndexStatusTest` needs a proof with no index, and asks for one itself.

**Test.** Those tests.
