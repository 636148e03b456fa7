# A number that equals a waybill by chance is asked about at every import

Status: fixed

**Found by** [a trial of the one comparison](../trial-of-one-comparison.md), on three real hubs.

**How it showed.** A delivery of water was on record under the waybill `250`. A ledger with no `--name-by` had a row of water with 250 in its column `kg`. That row was listed, and the clerk accepted it. Each later version, which only added rows of other goods, listed it again with a new code. The sums were right. But a ledger that only grows should not be asked about, and a script that imports it stops for good.

**Cause.** `UnnamedWaybills.list` compares every row of the file with every load, and nothing remembers an answer.

**Fix.** The sheet record counts the cells that were accepted, by a hash of their column and of the load that they equal, and each version passes that on. One more such cell is listed, and so is an old row whose form comes later. In a protected kind the hash is keyed, so each unit asks once. A sheet remembers 500 such loads.

**Test.** `VersionCheckTest.butNotANumberThatWasAcceptedAsNoWaybill`.
