# A second trial of depot work, by the manual alone

Build 69fe53b3 was tried on three real hubs before its importer was read: 34 short stories of ledgers, 16 workbooks and 15 forms from two phones. Each sum was compared with what the story had put on the shelf.
The stories had ledgers that grow and are corrected, two clerks, stale copies, local times, counts, an undo and a restore. The workbooks came from openpyxl, most of them saved again by LibreOffice. No file came from Excel itself.

One CSV file and one workbook were also written again in 76 and 66 ways, as people and spreadsheets save them.

| Variants | CSV | .xlsx |
|---|---|---|
| The clean file's result | 50 | 39 |
| Refused, with the line and the cause | 22 | 22 |
| Refused, with a library's words (an empty file) | 0 | 1 |
| Another key, with a warning | 2 | 2 |
| Another key, with none (`water.`) | 1 | 1 |
| Changed on purpose, and read as changed | 1 | 1 |

## Fixed

- [A formula that a program wrote was 0 or blank](bugs/formula-with-no-result-reads-as-zero.md).
- [A changed waybill counted twice, or two as one](bugs/spreadsheet-changes-a-waybill.md).
- [A list gave the sums of a stale copy](bugs/list-shows-sums-of-a-stale-copy.md).
- [Bad advice on dates and negative amounts](bugs/refusals-that-gave-bad-advice.md).
- [A balance of another unit's rows counted twice](bugs/brought-forward-counts-twice.md), though `--hub` was given.

## Wrong with no doubt, and the same as clean work

| Story | The clean story with the same data | What tells them apart |
|---|---|---|
| A `set` sheet goes from `open` to `closed`. The same unit then imports a stale copy that has been edited or copied since, and the road is open | The road has reopened | `--time`. At another unit it is listed, since that unit's copy missed a version |
| Two units with no `--hub` import one ledger under two sheet names, and it counts twice | Two depots with equal loads | `--hub`, which refuses the second |
| Two units with no `--hub` each add an equal load to one sheet, and it counts once | One load, whose remark one clerk has edited | `--hub` or `--name-by` |
| A form has `1008`, and the ledger `WB-1008`, and both count | Two series of numbers | Writing it as printed |
| A sheet with `--name-by` is imported with the running balance as `--value`, or with one column sorted alone | Each amount was corrected | `--total` for the first |
| A row that is struck through counts | A style with another meaning | Deleting the row |
