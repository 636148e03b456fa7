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

**What is left.** Subtotals with no grand total, under a word that is not in the list, count. They go under keys of their own.

**Test.** Five rows of `CheckedRowsTest`, one with Finnish labels. All failed without the fix.
