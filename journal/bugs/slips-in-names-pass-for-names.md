# A slip in a sheet's or a row's name changes a sum with no doubt

Status: fixed

**Found by** an independent test of imports, before any release had it.

**How it showed.** `--sheet Depot-3/ledger` and then `depot-3/ledger` counted twice. Two deliveries whose waybill was `n/a` counted once. A weekly stocktake
under one `--sheet` took back last week's count of a key that it lacked.

**Cause.** Every name was taken as the user's considered word.

**Fix.** Each is refused: a new sheet whose name folds like a known one's, a placeholder for a name, and a sheet of counts with a later proof.

**Test.** `NamedSheetsTest.theSameRowsUnderASecondNameNeedAWord`, rows of `CheckedRowsTest`, and `CountSheetsTest.theNextStocktakeTakesBackNoCountOfTheLast`.
