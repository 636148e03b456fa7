# The subtotal of one row counts

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** `North,rice,30` and `North,Subtotal,30` gave 60 under `--totals skip`.

**Cause.** A label outside the key counted only after two rows or more, and one missed subtotal spoilt the running
sums for the next.

**Fix.** "Subtotal" and "grand total" as a whole cell always mark a total. A bare "total" also does after one row,
if it stands alone or with that row's name. A counted total that heads its key's rows is refused.

**Test.** `CheckedRowsTest.anUnclearFileIsRefused`, with `anOrdinaryFileGivesItsRows` for the files that must still
pass. The script `totals-skip-counts-subtotals` now exits with 0.
