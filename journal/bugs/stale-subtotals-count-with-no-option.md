# Subtotals that say "total" outside the key are added if the amounts do not show what they are

Status: open

Kind: Wrong, as in 0.2. **Found by** the work on [totals](../quotes-and-totals.md), and by an independent test of sums.

**How it shows.** `North,rice,1 / North,oil,2 / North,Total,4` is imported with the first column as its key and no option. The total is out of date,
and North gets 7. So too if the only subtotals that add up have one row each. Under `--totals skip` such a file is
[refused](stale-subtotal-makes-all-count.md), unless some other row is left out and no grand total contradicts the rest.

**Cause.** Only the amounts tell a subtotal from a row of `total` damage, and here they tell nothing.

**Why it stays.** `Gorkha,minor,1 / Gorkha,partial,2 / Gorkha,total,4` has the same form, and its right sum is 7. Refusing every row that says "total" would
refuse each such damage survey, which is [a bug too](total-damage-taken-for-a-total.md). An earlier, stricter rule refused 121 of 500 of them.

**Test.** `CheckedRowsTest.aSubtotalThatIsOutOfDateIsNotAdded`, expected to fail.
