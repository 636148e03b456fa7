# Zeros that a format adds were dropped

Status: fixed

**Found by** [a trial of the one comparison](../trial-of-one-comparison.md), on three real hubs, with a workbook that LibreOffice saved.

**How it showed.** Amounts had the format `#,##0",000"`, so LibreOffice showed -5,000 and 40,000. They were imported as -5 and 40, with no question.

**Cause.** `CellStyle` took the quotes off a format before it checked that only places of digits were left.

**Fix.** Quoted text with a zero makes the format a special one, and the cell is refused by its address.

**What it cost.** A format that writes nought as `"0"` is refused for such cells too.

**Test.** A row of `WorkbooksTest.aFormatThatSaysMoreThanItsCellIsRefused`.
