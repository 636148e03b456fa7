# `verify` counted a fork's shared records once for each branch

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** It said 2,002 records where there were 1,002, and the spot audit drew from the same total.

**Cause.** A proof has each branch's size, and not where the branches part.

**Fix.** With a fork it says "at most", as `records_at_most`. The spot audit draws more samples, by the ratio of
that total to the sum of each log's longest branch, up to 16 times, and reports the share that it can then
catch.

**Test.** `VerdictTest.theRecordsOfAForkedLogAreGivenOnlyAsABound` and
`AuditTest.aForkTakesNoSamplesFromOtherLogs`. The test fails without the fix. The script exits with 0.

**Cost.** A program that reads `records` finds none once a log has forked.
