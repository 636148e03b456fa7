# A load counts twice if two ledgers only cite its waybill

Status: open

**Found by** a trial of the fixes to deciding and importing, on real hubs.

**How it shows.** The gate's ledger is named by waybill and line, and has 100 of oil as `WB-8001/1`. The office's ledger has no names, and has that load with `WB-8001` in its column `waybill`. Their other rows differ. The sum is 200, with no doubt.

**Cause.** What a row cites is compared with names, and never with what another row cites.

**Why it is open.** Rows of one sheet rightly cite one waybill, and a column `truck` may have one vehicle's number in many ledgers. So a rule needs another sheet and the same amount, in the merge, the index and the second checker. Nobody has built that yet.

**Until then.** Name both ledgers by the same columns.

**Test.** `OpenImportBugsTest.aLoadThatTwoLedgersOnlyCiteIsInDoubt`, which is expected to fail.
