# Stray quotes and totals: what a file cannot say for itself

This describes 0.3. [The design of 0.4](asking-about-files.md) replaced much of it.

## The problem

Two ditto marks make one valid cell of the rows between them. A row of `total` damage can equal the rows above it. In both cases two
sheets can be the same to the byte and mean different things. Each of our rules moved the line, and made a new bug on its other side.
No option took a valid file that fell on the wrong side.

## Quotes

We used to remove the commas that looked like prose, and then count the rest. One real delimiter that looked like prose lost a row.
Now all delimiters count, and the question of prose comes second.

| If two of a cell's lines have a row's delimiters | Then |
|---|---|
| One of its quotes would be a cell by itself | Refused, and `--multiline` takes it |
| It has a delimiter outside a number that is spaced as in the row above | The same |
| Otherwise | One cell, and the command names its line |

Refusing all three would be plainer, but refuses an address of two lines. Refusing only the first loses the rows between an unclosed
quote and an inch mark.

## Totals

A label in the key, or "subtotal" in any cell, still marks a total, which must add up. A row that says "total" elsewhere and adds up is
now only a suspect. The file is added up both ways in one pass, and the suspects are judged together:

1. If the labelled rows together equal all the others, they are totals.
2. Otherwise, a sure total that adds up in only one of the two ways decides.
3. Otherwise they are totals if one is the sum of several rows, and stands under them or at the foot.

Under `--totals skip`, a file that no sure total settles is refused if a like row does not add up, or a suspect is out of place.
So is one that [may have subtotals, but has no row to leave out](bugs/stale-subtotal-makes-all-count.md), a rule that came after the runs below. `--totals-at` names the totals outright.

## Measured

Dry runs of generated sheets. Each cell is right / refused / wrong with exit code 0.

| Sheets | 0.2 | Before | Now |
|---|---|---|---|
| Notes of one to three lines, full of commas | 600 / 0 / 0 | 567 / 33 / 0 | 592 / 8 / 0 |
| The same, with lines such as `rice,oil,salt` and blank ones | 600 / 0 / 0 | 556 / 44 / 0 | 541 / 59 / 0 |
| A ditto mark, and another or an inch mark | 0 / 42 / 558 | 0 / 579 / 21 | 0 / 600 / 0 |
| `partial` or `total` damage, amounts to 5 | 476 / 24 / 0 | 379 / 121 / 0 | 467 / 33 / 0 |
| The same with a true total, and `skip` | 476 / 0 / 24 | 411 / 89 / 0 | 491 / 9 / 0 |
| Both again, amounts to 200 | 1,000 / 0 / 0 | 998 / 2 / 0 | 1,000 / 0 / 0 |
| True totals in four layouts, with `skip` | 1,080 / 0 / 420 | 1,445 / 31 / 24 | 1,500 / 0 / 0 |
| The same with no option, where to refuse is right | 8 / 1,286 / 206 | 8 / 1,468 / 24 | 8 / 1,492 / 0 |

So some valid files that 0.2 took need an option now. Wherever both are right, the import has the same id. 366 dry runs of the four real
samples, as people and spreadsheets save them, gave the same exit code and result as 0.2.

## What is still wrong

- [An unclosed quote and a later inch mark](bugs/inch-mark-closes-stray-quote.md) make one cell if every delimiter between them could be prose.
  The command names the line. That file has the numbers for the present rule, which came after the runs above.
- With no option, [subtotals that are labelled outside the key](bugs/stale-subtotals-count-with-no-option.md) count if none of them adds up, as in 0.2.
