# Reading workbooks

An .xlsx file was refused, so clerks saved it as CSV, and that is where a spreadsheet rounds long numbers, drops zeros and writes dates in its own order.

| Option | Why not, or why |
|---|---|
| Apache POI | Not tried. It is many times the size, and its streaming reader leaves cells' types to the caller |
| Turn the tab into CSV text, and import that | A number such as 1.425 would again need `--thousands`, and could be read as 1,425 |
| **fastexcel-reader, as a second source of lines for `CsvTable`** | Chosen. Headers, totals and every refusal are shared. The jar grew by about 2.9 MB, with the library's own needs |

The library checks no checksum and bounds nothing, so `Workbook` unpacks each part once beforehand. Its rows stop at their last cell, and our first version refused those as short lines.
It cannot tell a formula whose result is empty from one that a program saved with an empty result. Both are blank, which is refused unless `--skip-blank` is given.

Three public CSV samples were saved as workbooks by Gnumeric, and by openpyxl with a title and a hidden tab. All six gave the import id and the total of their CSV files.
`WorkbooksTest` demands the same of 60 drawn files. A dry run of 200,000 rows took 5.2 and 6.5 s, on four busy cores.

**The importer's size was still a miss,** until [it was cut](a-smaller-importer.md). It had 9,619 lines, and has about 9,920 with this. A search for unused members found none, and each check that we read stands for a wrong sum.
As [before](accepting-changes.md), only requiring `--sheet`, or giving up the imports of 0.1 to 0.3, would take hundreds away.
