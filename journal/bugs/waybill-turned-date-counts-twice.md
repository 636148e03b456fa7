# A waybill that had become a date counted twice

Status: fixed

**Found by** the script `waybill-turned-date-counts-twice`.

**How it showed.** `3-4` became a date, and was imported under the name `2026-03-04`, beside the driver's report.

**Cause.** The cell's type was lost before anything checked it.

**Fix.** [Cells now keep their type and flaws](../cells-as-they-are-shown.md). A date is refused in a key or a name, unless that column is also the row's time.

**Cost.** A sheet with a date in its key must have it as text, or name that column with `--time` too.

**Test.** `WorkbooksTest.aUsedCellIsReadAsItIsShownOrRefusedByItsAddressAndNoOtherMatters`.
