# A trial of the fixes to deciding, auditing and importing

One tester, a model, had about 45 minutes and four cores. The trial used three hubs with `f` = 1, and two or three units, with no faults. It found 11 bugs, each with a script that passed with its trigger left out. None lost a saved record. At be3213756, ten of the scripts are right.

| Bug | Came with the fixes | Now |
|---|---|---|
| `old-date-in-workbook-hides-receipt` | Yes | Fixed |
| `two-suppliers-with-one-number-doubt-ledger` | Yes | Fixed |
| `bare-number-meets-unrelated-truck` | Yes | Fixed |
| `renumbered-or-renamed-sheet-turns-audit-unknown` | The renumbering | Fixed |
| `list-numbered-by-district-turns-fresh` | No | Fixed |
| `override-passes-shortage-set-as-text` | No | Fixed |
| `ref-cancelled-elsewhere-still-stops-alike-ref` | No | Fixed |
| `receipt-named-by-truck-and-line-misses-cancel` | No, 0.5.0 has it | Fixed |
| `included-waybill-named-with-its-line-counts-twice` | No, 0.5.0 has it | Fixed |
| `issue-with-ref-in-other-spelling-counts-twice` | No, 0.5.0 has it | Fixed, but for a bare number |
| `two-ledgers-that-cite-one-waybill-count-twice` | No, 0.5.0 has it | Open |

The last four have one cause: a row that has a waybill only in a column, or as a part of its name, was compared with less than a row that is named by it.

## What held

- **Both checkers.** In 183 random stories, three units took, cancelled, received, issued and counted under eight spellings of one ref. In 97 of them, a unit also imported a ledger. Both checkers recomputed all 18 proofs from exports. The doubts in those files were cut short, so not every doubt was compared. Audits of 442 decisions found none invalid.
- **Release 0.5.0.** Units of both releases decided at hubs of 0.5.0, and cancelled each other's takes. Its proofs and 7 decisions verified in both checkers, before and after the upgrade. Two of its overrides, which the new rules would stop, stayed valid. A ledger that it had named by waybill and line grew with no list and no doubt.
- **Renamed sheets.** In 47 random stories, two units grew, corrected and renamed a sheet. No sum was wrong or in doubt, and no stale copy passed under the current name. 15 stories ended early at the second refusal below.
- **A mirror's proofs.** Of eight queries, four gave a proof, which both checkers accepted. Only that of the whole kind had the value of a key that the others did not ask for.

## Seen, with no script

- Renaming a sheet whose last version is another unit's is refused with the advice to give `--hub`, though that was given. This was over HTTP.
- Renaming a sheet back is refused if another kind has the same rows in a sheet that once had that name.
- `TRUCK-7` is cancelled and decided again as `TRUCK-07`. A receipt under `Truck 7` then puts the right sum in doubt.
- Two units that take 100 under `VAN-9` and 90 under `VAN 9` raise no doubt. The manual says so.
- A whole row whose code goes from 1 to 2 can be taken for a line number, and is then listed beside another unit's report.
- An error of `/v1/import` names the upload's temporary file.

## Not tried

- Protected kinds, overrides with no hub, the desk, and any fault.
- The check of a decision's roster after a recovery, and the listing of hidden rows.
- Workbooks that a spreadsheet saved. The one with an old date was written by the script.
