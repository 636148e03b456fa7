# `--totals skip` drops "Total fuel station"

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** A real row of 900 was left out, with exit code 0.

**Cause.** A label in the key was enough. The amount was never compared.

**Fix.** A skipped row must be the sum of a group above it or below it. Otherwise the file is refused with that row.
The skipped rows are named.

**Test.** `CheckedRowsTest.anUnclearFileIsRefused`, with `anOrdinaryFileGivesItsRows` for the files that must still
pass. The script `totals-skip-drops-real-row` now exits with 0.

**Cost.** A sheet whose total does not add up must be corrected before `--totals skip` takes it.
