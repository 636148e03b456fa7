# After a carry, an undo left a report standing that named a row of another branch

Status: fixed

**Found by** the independent test of the fixes to undos and carries. It came from following a restatement to its original across units, and was never released.

**How it showed.** A restored unit imported a sheet again, so both of its branches had the row. An undo said the row again, and named the one on the other branch.
After a carry, the heir took the sheet back. The road stayed open with no doubt, and `decide` gave a go.

**Cause.** `carry` renames an original only if it copies it, and it copies one branch.

**Fix.** A restatement whose original lies on a branch that is cut away names this branch's copy of the same report.

**Not tried.** No independent test has tried the fix. The finder also saw a wrong go if the second sheet too is imported on both branches, and that was not run again.

**Test.** `CarriedLogTest.aRestatementOfAnotherBranchsRowNamesTheCopyOfItsTwin`, which fails without the fix.
