# A workbook's merged cell is read as blank in all its rows but the first

Status: fixed, as [merged-cell-hides-closure](merged-cell-hides-closure.md) tells. The rest of this page is from before that

**Found by** a last trial of depot work.

**How it shows.** One merged cell says "closed" for R1 and R2. With no `--value`, R2's state is null, with no warning, so a requirement that it is not closed may pass. A blank key or `--value` is refused.

**Cause.** The reader streams a sheet's rows, and does not read the list of merged cells that follows them.

**Way round.** Unmerge the cells, and fill in each row.

**Test.** `WorkbooksTest.aMergedCellIsNotTakenForABlankOne`, which is expected to fail.
