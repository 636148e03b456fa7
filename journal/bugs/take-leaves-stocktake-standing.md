# A go on an old stocktake of a depot that takes have emptied

Status: fixed

**Found by** the independent test of clients at 9e082f60.

**How it showed.** A key had a sum of 100 and a later `set` of 100. All was taken, and `>=100` was a go. It took an
override with no hub, or a stocktake that arrived late.

**Cause.** A sum of zero is passed over if the `set` is newer than all its parts, and the first fix of
[take-refreshes-age](take-refreshes-age.md) dated takes in the past.

**Fix.** A take has [its true time](../age-of-a-sum.md).

**Test.** `OwnRecordsTest.anUnreadTakeLeavesACountAsYoungAsItWasAndFollowsAnEarlierStocktake`, which fails without
the fix. The scripts `take-leaves-stocktake-standing` and `late-stocktake-hides-take` exit with 0.
