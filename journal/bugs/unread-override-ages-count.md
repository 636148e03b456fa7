# An override that read no hub makes a fresh count 57 years old

Status: fixed

**Found by** the independent test of clients at 9e082f60.

**How it showed.** After `--override --take` with the hub down, the unit's count of seconds ago failed `@age<=6h`.

**Cause.** The first fix of [take-refreshes-age](take-refreshes-age.md) dated such a take 1970.

**Fix.** A take has its true time. `@age` now goes by [a query for the newest report](../age-of-a-sum.md).

**Test.** `OwnRecordsTest.anUnreadTakeLeavesACountAsYoungAsItWasAndFollowsAnEarlierStocktake`, which fails without
the fix. The script exits with 0.
