# A carried import loses rows when the cut-off is lowered

Status: fixed

**Found by** the depot model, whose judge was then changed to accept it.

**How it shows.** A sheet record is carried, and some of its rows stand in the old log. The cut-off is lowered, and only the other rows count. It is the same if `carry` writes the record on
another branch, and the first branch is cut off.

**Cause.** An import is whole because a log that has its sheet record has its rows. `carry` broke that.

**Fix.** `carry` also copies the earlier rows that a carried sheet record lists. They are spare copies until their originals are excluded. Rows that the outbox has trimmed cannot be copied, and for those the merge raises a doubt.

**Test.** `CarryTest.anImportWhoseSheetRecordWasCarriedStaysWholeIfTheCutOffIsLowered` and the test after it. The depot model's judge again takes an import for whole.
