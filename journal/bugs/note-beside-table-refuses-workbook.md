# A note beside the table had a workbook refused

Status: fixed

**Found by** the script `note-beside-table-refuses-workbook`.

**How it showed.** A remark to the right of the last heading gave "it has 4 cells, and the header has 2", with no way out.

**Cause.** The rule against stray delimiters was applied to workbooks, which have none.

**Fix.** That rule is for CSV files alone. In a whole row, the note is named by its column's number, as in the sheet's CSV file.

**Test.** `WorkbooksTest.aNoteBesideTheTableIsReadAsInItsCsvFile`.
