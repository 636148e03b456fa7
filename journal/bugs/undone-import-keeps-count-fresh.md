# A sheet that was taken back keeps an old count fresh

Status: fixed

**Found by** the independent test of clients at 9e082f60.

**How it showed.** A wrong sheet was imported and undone today, and a count of 30 days then met `@age<=6h`.

**Cause.** Each opposite has its row's time, which was today.

**Fix.** `@age` now goes by [a query for the newest report](../age-of-a-sum.md). Neither an undo nor a superseded
row is one.

**Test.** `DoubtsTest.norIsASheetThatWasTakenBack`, which fails without the fix. The script exits with 0.
