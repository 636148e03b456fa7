# `safe_to_stop` counts a peer with damaged records

Status: fixed

**Found by** the independent test of the operator's tools at f41f734, as a lead.

**Cause.** Such a peer is in reach and takes writes, but counts for nothing in that log.

**Fix.** It had been mended with [the other miscounts](safe-to-stop-counts-hub-far-behind.md): a peer stands in only if its last inventory lists no damage.

**Test.** `SafeToStopTest.notWhileOneOfThemHasDamagedRecords`, which fails with that condition taken out.
