# A take keeps the time of a report that no longer counts

Status: fixed

**Found by** the independent test of clients at 9e082f60.

**How it showed.** The only fresh report was excluded by a revocation, and the sum still met `@age<=6h`.

**Cause.** The first fix of [take-refreshes-age](take-refreshes-age.md) copied that report's time into the take.

**Fix.** `@age` goes by [a query for the newest report](../age-of-a-sum.md).

**Test.** `OwnRecordsTest.norDoesATakeKeepTheTimeOfAReportThatIsExcluded`, which fails without the fix. The script
exits with 0.
