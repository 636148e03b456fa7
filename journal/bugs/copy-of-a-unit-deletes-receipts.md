# One copy of a unit deletes another's receipts

Status: fixed

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it showed.** Two devices had one invitation and one stick. The one that hubs had refused ran `take` first, and the other then found no receipts and no mirror. A restored unit did the same, and was told nothing.

**Cause.** `take` deleted every reply with the unit's id.

**Fix.** If any receipts are for a log that the folder lacks, it says so, and deletes only the receipts for its own records.

**Test.** `PouchModelTest.aCopyOfAUnitLeavesTheOthersReceipts`.
