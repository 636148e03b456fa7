# Closing balances with no label were added

Status: fixed for two keys or more

**Found by** the script `unlabelled-closing-balance-counts`, in the review of 0.5.0.

**How it showed.** Three items' last rows were their sums, and doubled them.

**Cause.** Such a row was listed only if it lacked a number that the others had.

**Fix.** Neighbouring rows are listed if each is the sum of unequal loads of another key. One such row alone is the same as a load that equals the sum by chance, and passes. See [the one comparison](../one-comparison.md).

**What it cost.** None that we saw in the random stories.

**Test.** `ClosingBalancesTest.soAreSeveralKeysSumsInARowThatLackNothing`.
