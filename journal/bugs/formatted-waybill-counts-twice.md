# A formatted waybill counted twice

Status: fixed

**Found by** the script `formatted-waybill-counts-twice`.

**How it showed.** A cell that showed `WB-0101` was read as 101, so the load counted beside the driver's report. A key shown as `R12` was read as 12.

**Cause.** A format's text was dropped in silence.

**Fix.** [Cells now keep their type and flaws](../cells-as-they-are-shown.md). A used cell is taken only if its format shows the bare number, with any grouping, decimals or sign.

**Cost.** Amounts that are formatted with a unit or a currency, and percentages, are now refused too. One column can mix `5 "t"` with `300 "kg"`, and the same sheet as CSV was always refused.

**Test.** `WorkbooksTest.aFormatThatSaysMoreThanItsCellIsRefused`.
