# Mending one row ended the doubt on another

**Found by** the script `mending-another-row-ends-crossed-doubt`.

**How it showed.** A row had crossed a count. A typo in its neighbour was mended, and the sum stayed too high with no doubt.

**Cause.** The row was written again with the new file's time, so it was no longer late.

**Fix.** A row that is written again keeps its time.

**Test.** `EditedLedgersTest.mendingAnotherRowLeavesOneThatCrossedACountInDoubt`, and `LedgerModelTest`.

**Cost.** A key whose rows have not changed no longer looks fresh because a neighbour has.
