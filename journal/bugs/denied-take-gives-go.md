# A restored unit says go, and its take is denied

Status: fixed

**Found by** an independent test of grants.

**How it showed.** A unit with a quota was restored from a backup. It then took 80 of 100 twice, and the stock stayed at 100.

**Cause.** The unit counted the records that it had skipped as no bytes, and forgot that it had.

**Fix.** Its note also says how far the count is exact. While it is not, the unit [asks its hub](../telling-of-denied-records.md) before it writes, and with no answer it refuses a go or an override.
Refusing every append meanwhile would stop reports from a unit that has no hub.

**Test.** `GrantCommandsTest.aRestoredUnitLearnsWhatItHasUsedBeforeItWrites`.
