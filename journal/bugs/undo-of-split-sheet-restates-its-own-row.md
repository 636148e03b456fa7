# The undo of a split `set` sheet brings back one of its own rows

Status: fixed

**Found by** an independent test of the fixes to sums, on real processes, at 5864025a. It came with the fix of undo-of-half-carried-import.

**How it showed.** A dated sheet had two rows for each road. After its undo one road was open by the sheet's first row, and another had lost its closure.

**Cause.** `InheritedRows` took it that a `set` sheet has each key once. It said again the record before each row, and took a carried row for a later word.

**Fix.** Neither a row of the import nor its restatement counts as an earlier or a later word.

**Test.** `CarriedImportsTest.anUndoBringsBackWhatTheRowsInTheOldLogHid` now has such a sheet, and fails without the fix.
