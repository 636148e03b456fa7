# A whole number does not settle a sum whose doubt is a look-alike

Status: fixed

**Found by** the independent test of clients at 9e082f60.

**How it showed.** A key had a sum and a stocktake, and a look-alike key had 50. `resolve --value 150` emptied
that, overwrote the stocktake, and left the sum at 100.

**Cause.** Only the sum's own doubts made it the value to settle.

**Fix.** A doubt on a look-alike sum does too.

**Test.** `OwnRecordsTest.aWholeNumberSettlesASumBesideAStocktakeIfAnotherSumLooksLikeIt`, which fails without the
fix. The script exits with 0.
