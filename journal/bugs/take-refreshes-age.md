# A take makes an old count look fresh

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** A count of 30 days met `@age<=6h` after one take.

**Cause.** The subtraction counted as a report.

**Fix.** `@age` now goes by [a query for the newest report](../age-of-a-sum.md). It passes over takes, those that
0.2 wrote too. Dating a take as the last report was tried first, and undone.

**Test.** `OwnRecordsTest.aTakeLeavesACountAsOldAsItWas`, and `DoubtsTest.takesOfTheReleaseBeforeAreNoReports`,
which fails without the query. The script exits with 0.
