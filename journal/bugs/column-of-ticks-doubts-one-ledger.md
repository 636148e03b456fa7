# A column of ticks put one ledger at two units in doubt

Status: fixed for ticks. Open for a column of remarks or initials that only one copy has

**Found by** [a trial](../trial-of-one-comparison.md), which noticed that `oneFileAtTwoUnitsCountsOnce` had been given blank ticks. 0.5.0 got it right.

**How it showed.** Two units imported the same rows under one sheet name, and one copy had a column `checked`. The sums were right, and every key was in doubt.

**Cause.** Versions are now compared by their other cells too, so that two clerks' equal loads from different donors are rivals. A row cites one hash of all those cells, so a new column changed every row.

**Fix.** What a row cites leaves out ticks: `yes`, `no`, `true`, `false`, `ok`, `done`, `checked`, `x`, and cells with no letter or digit. That is a list, but what it lacks is doubted, and never passed. The merge is unchanged. So is the hash by which one unit pairs its rows, which 0.5.0 stored.

| Weighed | Why not |
|---|---|
| Compare only the columns that both files have | It is the whole fix. It needs a hash of each cell, which would confirm guesses one cell at a time, and a new rule in the merge |
| Leave other cells out of it if one version has none | It does not mend a ledger that has donors as well as ticks |
| Leave out a column whose cells are all equal | Two clerks' first loads, or all loads from one donor, would count once in silence |

**What it cost.** Two clerks' equal loads that differ only in a tick count once, as in 0.5.0.

**Still open.** Any other text in a column that one copy lacks puts its row's key in doubt. With `--hub`, a copy that was ticked is still listed, as any edit of other cells is.

**Test.** `NamedSheetsTest.oneFileAtTwoUnitsCountsOnce` has its ticks again, and `VersionCheckTest.butTicksTellNoLoadsApart` has donors too. `OpenImportBugsTest.oneFileAtTwoUnitsCountsOnceThoughOneCopyHasAColumnOfRemarks` is expected to fail.
