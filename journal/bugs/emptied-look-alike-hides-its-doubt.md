# A look-alike sum of zero hides that it is doubled

Status: fixed

**Found by** `StockModelTest`.

**How it showed.** A sheet's 102 were moved from `water` to `Water` by a resolve. Another unit, unseen, imported
the same sheet and took it all. `water` was then 0 and in doubt, and `Water` was 102, with no doubt and no stock.

**Cause.** A look-alike sum of zero was taken for settled.

**Fix.** A key's doubts include those of its look-alike sums. `resolve` then needs no further reads to end them.

**Test.** `DoubtRulesTest.aLookAlikeSumOfZeroBringsItsOwnDoubts`, which fails without the fix, and the model.
