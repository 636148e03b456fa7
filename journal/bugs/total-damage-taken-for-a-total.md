# A real row whose cell says `total` is taken for a total if it equals earlier rows of its key

Status: fixed

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: wrong (argument `skip`), and promise. New since 0.2, where both scripts exit with 0.

**Promise.** `import` appends a record for each row, and leaves out only totals.

**How it shows.** Houses by damage, `partial` or `total`, with `--totals skip`.
- Gorkha 1 and 1 partial, Dhading 7, then `Gorkha,2,total`, Lamjung 4, and a true `Total,15`. It is refused, and blames the true total as "not the sum". No option takes the sheet as it is.
- `skip`: Gorkha 5, Dhading 7, `Subtotal,12`, `Gorkha,5,total`. It exits with 0, and Gorkha is 5 for 10. The line's number is listed among those left out.

**Cause.** `Totals.sumsRowsNamedBy` (bd5b600b) matches a bare "total" in any cell against all earlier rows with that key. After a skipped row, one will do.
With small counts that is a likely chance.

**Control.** That row's amount is one more: right.

**Fix.** Such rows are no longer judged one by one. The file is added up with them and without, and its own total or their places
decide. `--totals-at` takes a sheet that is still unclear. See [the design](../quotes-and-totals.md).

**Test.** `CheckedRowsTest.aRowOfTotalDamageIsNoTotal`, which failed before, and `RandomSheetsTest.rowsOfTotalDamageAreNeverLeftOut`.
The script exits with 0 in both forms.
