# A total under an unknown word is added if the amounts show too little

Status: fixed

Kind: Wrong, as in 0.2. It is what the fix for [labels in other languages](excel-total-labels-count.md) leaves.

**How it shows.** `A,1 / B,2 / Kaikki,3` adds `Kaikki` as a key, with or without `--totals skip`. It takes a word that `TotalLabel` does not list, and a sheet of ten rows or fewer with one total.
So too in a longer sheet with no grand total, if its subtotals leave some rows out, or all but one have a single row.

**Cause.** With no known word, only the amounts tell a total, and one sum among a few rows is often chance.

**Tried.** Subtotals that cover a sheet are now found with no word. That rule needs two sums, and already refuses 1.5% of true sheets of six ones and twos.

**Why no rule could tell the rest.** `A,50 / B,50 / C,100` is three deliveries, or two and their total in a language that has `C` for it. A rule that refuses it refuses an ordinary sheet,
and no list has every word that people type.

**Fix in 0.4.** A first or last row that equals the rest is refused, if it has a word that its neighbour lacks. So is one subtotal that is neither
small nor round. `--totals keep` takes the ordinary sheet. What the amounts cannot show at all is a stated limit, which `--total N` closes.

**Test.** `CheckedRowsTest.norIsAShortSheetsOnlyTotalUnderAnUnknownWord`.
