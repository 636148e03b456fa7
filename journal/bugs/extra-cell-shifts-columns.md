# An unquoted `1,420` counts as 1

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** `water,1,420,` under three headings was imported with exit code 0, and added 1.

**Cause.** Blank cells past the header were always allowed. A stray delimiter pushes a blank last cell there.

**Fix.** A row may be wider than the header only if every row of its table is as wide. In such a file, and before a
column with no heading, a named cell that reads as one number with the next is refused, since all rows could have
the same fault.

**Test.** `CheckedRowsTest.anUnclearFileIsRefused`, with `anOrdinaryFileGivesItsRows` for the files that must still
pass. The script `extra-cell-shifts-columns` now exits with 0.
