# Subtotals that say "total" outside the key are added if the amounts do not show what they are

Status: fixed

Kind: Wrong, as in 0.2. **Found by** the work on [totals](../quotes-and-totals.md), and by an independent test of sums.

**How it shows.** `North,rice,1 / North,oil,2 / North,Total,4` is imported with the first column as its key and no option. The total is out of date,
and North gets 7. So too if the only subtotals that add up have one row each. Under `--totals skip` such a file is
[refused](stale-subtotal-makes-all-count.md), unless some other row is left out and no grand total contradicts the rest.

**Cause.** Only the amounts tell a subtotal from a row of `total` damage, and here they tell nothing.

**Why no rule could tell.** This file has two meanings:

```
district,damage,houses
Gorkha,minor,1
Gorkha,partial,2
Gorkha,total,4
```

In one, four houses are totally destroyed, and the sum is 7. In the other, someone corrected a row and not the total under it, and the sum is 3. The command
and its options are the same. Any rule gives both one result: 7, which is wrong for the second, or a refusal of the first, which is
[a bug too](total-damage-taken-for-a-total.md). The first file is correct, and the second has an error of its own, so the first is the one to serve.
An earlier, stricter rule refused 121 of 500 such surveys. Going by a capital letter or by the row's place would only move the line, as each earlier rule did.

**Fix in 0.4.** Both are refused, and `--totals keep` or `--totals-at` says which it is.

**Test.** `CheckedRowsTest.aSubtotalThatIsOutOfDateIsNotAdded`.
