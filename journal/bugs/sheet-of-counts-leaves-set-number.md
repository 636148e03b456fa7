# A sheet of counts left a `set` number standing

**Found by** the script `sheet-of-counts-leaves-set-number`.

**How it showed.** The key stayed in doubt after each imported stocktake.

**Cause.** Its rows superseded nothing.

**Fix.** Listing the number in the row failed, since the format lets no row supersede. An addition of 0 after the sheet record does it.

**Test.** `CounterTest.aSheetOfCountsReplacesAStocktakeThatWasWrittenWithSet`.

**Cost.** An undo of the sheet does not bring the `set` number back.
