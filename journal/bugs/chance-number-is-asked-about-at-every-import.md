# A number that equals a waybill by chance is asked about at every import

Status: open

**Found by** [a trial of the one comparison](../trial-of-one-comparison.md), on three real hubs.

**How it showed.** A delivery of water was on record under the waybill `250`. A ledger with no `--name-by` had a row of water with 250 in its column `kg`. That row was listed, and the clerk accepted it. Each later version, which only added rows of other goods, listed it again with a new code. The sums were right. But a ledger that only grows should not be asked about, and a script that imports it stops for good.

**Cause.** `UnnamedWaybills.list` compares every row of the file with every load, and nothing remembers an answer.

**Not yet tried.** Leave out a pair if the last version had the row, and was listed for that load. To leave out all old rows would miss a form that comes later.

**Test.** `VersionCheckTest.butNotANumberThatWasAcceptedAsNoWaybill`, which is expected to fail.
