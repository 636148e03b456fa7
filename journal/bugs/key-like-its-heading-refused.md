# A row whose key is its column's heading is refused

Status: fixed

Found as a lead by the independent test of the fixes to units and imports at 7272d48. 0.2 took such a row.

**How it showed.** `k,2` under the headings `k,n` was called the header of another table.

**Cause.** The fix of [joined-files-swap-columns](joined-files-swap-columns.md) looked at the key alone.

**Fix.** The row is data if another of its cells is a number under a heading that is none, or a value that its column has had.
Otherwise `road,closed` cannot be told from `road,state`, and the refusal now says to rename the columns if it is a row.

**Test.** `CheckedRowsTest.anOrdinaryFileGivesItsRows`, whose two new files were seen to fail without the fix.
