# A column of ticks puts one ledger at two units in doubt

Status: open

**Found by** [a trial](../trial-of-one-comparison.md), which noticed that `oneFileAtTwoUnitsCountsOnce` had been given blank ticks. 0.5.0 got it right.

**How it shows.** Two units import the same rows under one sheet name, and one copy has a column `checked`. The sums are right, and every key is in doubt. With `--hub`, every row is listed as dropped.

**Cause.** Versions are now compared by their other cells too, so that two clerks' equal loads from different donors are rivals. A row has one hash of all those cells, so a new column changes every row.

| Fix | Why it was not made |
|---|---|
| Compare only the columns that both files have | It needs a hash of each cell, which would confirm guesses one cell at a time |
| Leave other cells out of it if one version has none | Not tried. It mends this story, but not a ledger that has remarks as well as ticks |

**Test.** `OpenImportBugsTest.oneFileAtTwoUnitsCountsOnceThoughOneCopyHasAColumnOfTicks`, expected to fail.
