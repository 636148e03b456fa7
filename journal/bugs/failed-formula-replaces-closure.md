# A failed formula replaced a closure

Status: fixed

**Found by** the script `failed-formula-replaces-closure`.

**How it showed.** A state that a lookup gave turned to `#N/A`. It was imported as the newest report, and `!=closed` was a go.

**Cause.** An error cell became text, and only keys were checked for such text.

**Fix.** [Cells now keep their type and flaws](../cells-as-they-are-shown.md). An error is refused in every used column. In a CSV file, so is the text that a spreadsheet writes for one.

**Cost.** A CSV file that is imported as whole rows is refused if any cell is `#N/A`.

**Test.** `WorkbooksTest.aFailedFormulaIsNoValueInACsvFileEither`, and `WorkbooksTest.aUsedCellIsReadAsItIsShownOrRefusedByItsAddressAndNoOtherMatters`.
