# `carry` from a restored unit counts a retry twice

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** One delivery of 500 summed to 1,000.

**Cause.** The scan for ids before the cut-off stopped at the hole. It also missed ids whose first use was
trimmed, which was a lead of the same test.

**Fix.** The scan goes past holes, and asks the table of used ids for first uses that are no longer kept. That
table is now synced before records are trimmed.

**Test.** `ExportIngestTest.aRestoredUnitIsCarriedPastWhatItSkippedAndItsRetriesAreLeftOut` and
`aRetryIsLeftOutThoughItsFirstUseIsNoLongerKept`. It fails without the fix. The script exits with 0.

**Cost.** A unit that gives ids syncs their table once for each 2 MiB that it trims.
