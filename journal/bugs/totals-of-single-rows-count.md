# Totals at a sheet's foot count if the first is of one row, and a stale subtotal counts

Status: fixed

Kind: Wrong. Found by [generated sheets](../quotes-and-totals.md). 0.2 has both.

**How it showed.** With `Total,b,2` for one row and then `Total,a,5` for two, the import exited with 0 and counted both, with or
without `--totals skip`. That was 24 of 622 sheets with totals at the foot. Under `--totals skip`, a subtotal that no longer added up
counted as a row while the others were left out.

**Cause.** Each row was judged by itself. One earlier row was too little for the first total, and a labelled row that had counted
excused the next.

**Fix.** Labelled rows that together equal all the others are totals. If some add up and one does not, the file is refused.

**Test.** `RandomSheetsTest.trueTotalsNeverCount`, and three files in `CheckedRowsTest`, which the earlier build gets wrong.
