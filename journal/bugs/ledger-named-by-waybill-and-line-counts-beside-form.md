# A ledger that was named by waybill and line counted beside the driver's entry

Status: fixed

**Found by** a trial of deciding and importing, on real hubs.

**How it showed.** A driver entered 100 as `WB-7001`. The ledger was imported with `--name-by waybill,line`, so its row was `WB-7001/1`. The sum was 200, with no doubt.

**Cause.** A delivery with a name was taken to be on record under no other.

**Fix.** Each part of a name of several columns is treated as an unnamed row's cell is. It is cited if it is a load's number, so that hubs doubt the key whichever record comes first. Any other part is compared with the loads on record. The first fix also cited the `1001` of `WFP/1001`, so a ledger with `UNICEF/1001` doubted itself. A name's own number is now left to the merge, as `CitedLoadsTest.twoIssuersMayHaveOneNumber` shows.

We did not do the same for the other columns of a named delivery. A ledger with two series of bare numbers would then doubt itself wherever they meet. Nor is `WB-102/2` in one column compared with `WB-102`, since that is how a second truck is named.

**Cost.** The next changed version of such a ledger writes its rows again, once.

**Test.** The habit `LINES` of `ClerksModelTest`. Before, 32 of its 40 stories were wrong in silence.
