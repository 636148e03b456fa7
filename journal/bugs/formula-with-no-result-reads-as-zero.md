# A formula that a program wrote was read as 0, or as blank

Status: fixed

**Found by** [a trial of depot work](../second-trial-of-depot-work.md).

**How it showed.** A workbook from XlsxWriter had `=12*3` as an amount. It was imported as 0, with no word. From openpyxl it was called blank, and the advised `--skip-blank` left the row out.

**Cause.** We took a formula for uncalculated only if it had no `<v>` at all. One library writes an empty one, and the other writes 0.

**Fix.** Both set `fullCalcOnLoad`, which says that no saved result is to be trusted. Any formula in such a workbook is refused, with its cell. LibreOffice drops the flag when it saves.
We first refused every formula with an empty result. That also refuses `=IF(A2="","",A2)`, which the reader gives in just the same form.

**Left.** A program that writes a false result and no flag gives the bytes of a calculated workbook.

**Test.** `WorkbooksTest.aFormulaThatAProgramWroteIsNeitherBlankNorZero`.
