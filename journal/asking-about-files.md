# Asking, where a file has two readings

## The problem

[Earlier rules](quotes-and-totals.md) tried to take every valid file with no option. Four bugs stayed open because two files had the same bytes, and one of
them was ordinary. Each rule that served the ordinary file lost or added a row of the other.

## The rule

A guess may lead to a refusal, never to a result. Each refusal has an option that says which reading is meant.

| Two readings | Was | Now |
|---|---|---|
| A cell of several lines, or rows between stray quotes | One cell, if its commas looked like prose | Refused if two of its lines have a row's delimiters |
| A title or the header | The first row with the named columns, unless a wider one followed | Refused if two rows have them, or a row of data is above |
| `total` damage, or a stale subtotal | Counted | Refused |
| A last row that equals the rest | Counted in a sheet of ten rows or fewer | Refused if it has a word that its neighbour lacks |
| A late survey, or a mended date | Written, if the values agreed | Refused |

The design review wanted `--total N` or `--totals keep` for every sum. That is the only sure rule, and it stops every script of 0.3. So `--total` is offered
and not required, and what only it can catch is a stated limit.

## What we tried and dropped

- **Prose with a number test.** A line is no row if its commas are spaced and it has a word where the row has a number. It takes most addresses, and
  loses `B, n/a, pipe 2"`. That is a row dropped on a guess.
- **Any first or last row that equals the rest.** It refused `A,1 / B,2 / C,3` and three loads of `water`. A total needs a word, so rows that differ only in digits or single letters pass.
- **A label that more than half of the rows have is data.** It counted every total of a sheet with three levels and one row in each group. The bar is now four rows in five.
  The real sample that needs such a rule has `total` as a qualifier in 100 of 113 rows.
- **A sheet's own total vouches for the rows that it includes.** A `SUM` over subtotals includes them too. It now vouches only if those rows do not also add up to the others.

`--totals skip` now has two proofs in place of a search. Each labelled row equals the rows back to the top, an earlier total or the start of its group. Or all
labelled rows together make the other rows once or twice. The second takes totals that come first or are gathered at the foot, with no memory.

## Measured

250 dry runs of the four real samples, as people and spreadsheets save them, gave the same exit code as 0.3, and the 209 that were taken gave the same preview, rows and sum.
Fourteen valid files that the tests had as ordinary now need an option. All were written to sit on one of these lines.
