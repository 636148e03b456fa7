# A new sheet under a freed name lost rows

**Found by** the script `new-sheet-under-freed-name-loses-rows`.

**How it showed.** February's first rows were duplicates of January's, which had been renamed.

**Cause.** Both sheets made their rows' names from one seed.

**Fix.** The undo of a renaming says which seed has left. A new sheet takes none that has left, or that a standing sheet has.

**Test.** `RepeatedImportsTest.aSheetUnderAFreedNameSharesNoRowWithTheOneThatHadIt`.

**Cost.** Nothing.
