# A ninth copy carried its stale sheet over a later one

**Found by.** A tester, with the script `sums/ninth-copy-carries-stale-sheet`.

**How it showed.** A mended ledger of 600 went back to 5,100, with no doubt. The same happened to a stale `open` after a closure by another
copy.

**Cause.** Only the last sheet record or report of a branch is a candidate. A copy at the end of another branch therefore replaced what it
had never seen.

**Fix.** A sheet record is copied only if it follows the version that the other copy wrote. A report is not copied after a later report of
its key by the other copy. Each is named. Keeping both as rivals would be better, but one branch cannot hold two candidates without a new
merge rule.

**Test.** `CarryTest.aStaleSheetOrReportIsNotWrittenOverALaterOneThatItDidNotSee`.

**Cost.** The stale report is missing from the history. A sheet that was in fact the newer must be imported again.
