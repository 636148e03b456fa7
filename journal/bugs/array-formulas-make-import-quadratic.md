# A column of array formulas made an import quadratic

Status: fixed

**Found by** the script `array-formulas-make-import-quadratic`.

**How it showed.** A ledger of 30,000 rows with an array formula in each took many times the CPU of one with plain formulas, though that column was not imported.

**Cause.** For each number, the library searched all earlier array formulas, to give the cell a formula that we never asked for.

**Fix.** [Cells now keep their type and flaws](../cells-as-they-are-shown.md). The reader keeps nothing from one row to the next but the merges that reach it.

**Test.** The script compares CPU times, which a test of the repository may not. `WorkbooksTest.aUsedCellIsReadAsItIsShownOrRefusedByItsAddressAndNoOtherMatters` shows that a formula in another column changes nothing.
