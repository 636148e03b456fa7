# A restart between two pages ended an answer

**Found by** a tester's script, `restart-ends-paging-of-cluster-token`.

**How it showed.** A long query with a cluster token failed part-way if its hub came back in time, and succeeded if it stayed down.

**Cause.** The restarted hub answered the cursor with 410, and the frontier was sent only to other hubs.

**Fix.** After a 410, the same hub is asked at the frontier.

**Test.** `MovingReadersTest.theLaterPagesOfAnAnswerOutlastARestartOfItsHub`.

**Cost.** One more request.
