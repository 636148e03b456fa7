# `--totals skip` adds totals that have Excel's labels in German, Russian, Japanese or Korean

Status: fixed

**Found by** the independent test of clients and connectors.

**How it showed.** Fifteen rows with `A Ergebnis` under each depot and `Gesamtergebnis` at the foot added up to 9,915 for 3,305, with exit code 0.

**Cause.** The words were not in the list. The check that needs no word found a grand total only as half of all amounts, and beside subtotals it is a third.

**Fix.** The words are in the list, from memory and not from a copy of Excel. For every other language, a file of over ten rows is refused if its last row is its largest and a third of all.

| Option | Why not |
|---|---|
| Refuse `--totals skip` whenever it skips nothing | A script gives it for every sheet, with or without totals |
| A third in any place | Grand totals stand at the foot, and each further place adds chance agreements |

**Subtotals with no grand total,** under a word that is not in the list, still counted. A file in which no total was found is now refused if all of it falls into groups that each end in their own sum,
and two of those sum several rows. `Subtotals` finds that in one pass.

**Cost.** Some true sheets need `--totals keep`. These are the shares of 20,000 random sheets each that a model of the rule refuses.

| Amounts | 6 rows | 12 | 20 | 40 |
|---|---|---|---|---|
| 1 or 2 | 1.5% | 2.0% | 0.6% | 0.01% |
| 1 to 5 | 0.7% | 0.06% | 0.01% | 0 |
| Seven round ones from 10 to 500, or 1 to 200 | 0 | 0 | 0 | 0 |

A sheet that gives every village 50, 50 and 100 is refused too. [A short sheet's only total](short-sheet-adds-unlabelled-total.md) is open.

**Test.** Seven rows of `CheckedRowsTest`, three with Finnish labels. All failed without their fix.
