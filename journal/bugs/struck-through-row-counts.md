# A row that was struck through counted

Status: fixed

**Found by** the script `struck-through-row-counts`.

**How it showed.** A ledger's void row was added, with no warning.

**Cause.** Only number formats were read from the styles.

**Fix.** [Cells now keep their type and flaws](../cells-as-they-are-shown.md). A used cell is refused if its font, a run of its text or a rule of conditional formatting strikes it through. We do not evaluate such a rule, so all of its range is refused.

**Test.** `WorkbooksTest.aUsedCellIsReadAsItIsShownOrRefusedByItsAddressAndNoOtherMatters`.
