# A file with a trailing comma on only some rows is refused

Status: fixed

Found as a lead by the independent test of the fixes to units and imports at 7272d48. 0.2 took such a file.

**How it showed.** `A,1,` beside `B,2` was refused for its number of cells.

**Cause.** The fix of [extra-cell-shifts-columns](extra-cell-shifts-columns.md) takes any such row for one whose blank last cell a
stray comma has pushed out.

**Fix.** It passes if the last column is the key, value or time, which a row does not leave blank. If the last column is a note,
`B,south,open,` may be either, and is still refused with its line.

**Test.** `CheckedRowsTest.anOrdinaryFileGivesItsRows`, whose two new files were seen to fail without the fix.

**Cost.** A row with both a stray comma and a blank value is read as it is written, as in 0.2.
