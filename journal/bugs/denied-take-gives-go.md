# A restored unit says go, and its take is denied

Status: fixed

**Found by** an independent test of grants.

**How it showed.** A unit with a quota was restored from a backup. It then took 80 of 100 twice, and the stock stayed at 100.

**Cause.** The unit counted the records that it had skipped as no bytes, and forgot that it had.

**Fix.** Its note also says how far the count is exact. Before a go, an inexact count is made good from the hub's listing, or the decision is refused.
Refusing every append meanwhile would stop reports from a unit that has no hub to read. The listing is one hub's signed word.

**Test.** `GrantCommandsTest.aRestoredUnitLearnsWhatItHasUsedBeforeAGo`.
