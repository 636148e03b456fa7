# A formula that was filled down made a workbook unreadable

Status: fixed

**Found by** the script `filled-formula-makes-workbook-unreadable`.

**How it showed.** With `=WEEK1!B2` filled down an unused column, the import failed with an index out of bounds, and blamed a password.

**Cause.** The library worked out the text of each shared formula, and took `WEEK1` for an address.

**Fix.** [Cells now keep their type and flaws](../cells-as-they-are-shown.md). No formula is worked out.

**Test.** `WorkbooksTest.aUsedCellIsReadAsItIsShownOrRefusedByItsAddressAndNoOtherMatters`.
