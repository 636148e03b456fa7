# An override took goods that an undo never returned

Status: fixed

**Found by** [a trial of overrides](../trial-of-overrides-and-cancellations.md), with the script `override-takes-goods-that-an-undo-never-returned`.

**How it showed.** A depot entered -200 by mistake. Another unit withdrew that, or counted the shelf, and the mirror showed 300. With no hub the depot withdrew it too, and an override took 500. So it did after cancelling a truck that had emptied the shelf before another unit's count.

**Cause.** `SinceSighting` took an own amount with no name to be still in the sum. It took a take to be so if the unit's part had the expected total, which a count leaves alone when what it covers adds up to zero.

**Fix.** To undo a subtraction is a sure gain only if the unit's part is as expected, and has not been back at zero since that subtraction.

**Cost.** On a shared sum, goods from a truck that was cancelled after the unit's own part reached zero need `--despite` or a hub. Two changes by others that exactly cancel out [still cannot be seen](override-cannot-see-rival-waybill.md).

**Test.** `OverrideTest.toUndoWhatAnotherUnitHasUndoneOrCountedGivesNoGoods` and `norToCancelTheTruckThatEmptiedACountedShelf`.
