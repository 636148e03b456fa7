# With no hub, an override cannot see another unit's waybill

Status: fixed at a cut-off hub. Open with no hub, where the unit lacks the facts

**Found by** `OverrideModelTest`, which leaves the case out.

**How it shows.** Another unit enters WB-1 as 500, and the depot sees that sum. With no hub the depot enters WB-1 as 50. An override takes 500, though the merge keeps one amount, in doubt, and it may be the 50. Nor can the depot see two changes to its own records, by other units, that exactly cancel out.

**Cause.** A signed sum has a total for each unit, and no names. Nor did `--hub` help at first: a cut-off hub that had the other waybill was asked only for the sum, and the take passed there too. So did one past another unit's rival version or undo of a sheet that the depot had since imported.

**Fix, with a hub in reach.** If the unit has later records with names, or a later sheet, `SinceSighting` reads the records with those names, or that sheet's rows, at that hub. It takes from its lower bound each amount that may yield to the unit's own. If the sheet has a rival there, the unit's own new rows are not counted on. The history can only stop a take, so it needs no proof, and the decision is no larger. If the hub fails to give it, the take needs `--despite`.

**With no hub, no rule at the unit can be right.** Let the other unit's 500 be WB-1 on one day and WB-2 on another, with the same time and position. The depot has read the sum, and then enters WB-1 as 50. The merge has 50 on the first day, and 550 on the second. On both the depot holds one part, with the same unit, total, count, position and time, and no doubt, since its own record came later. Only the root of the other unit's log differs, and that gives no name away. So a rule that stops the take of 500 on the first day stops it on the second.

| Way out | Why not |
|---|---|
| Stop it on both days | One waybill, entered in a cut, would put `--despite` on every truck that needs another unit's goods |
| Names in every mirror and decision | They grow with the key's history, and a decision must stay under 35 kB. It is a change of what units keep, and no fix of a rule |

The audit finds such an override once the cut has healed.

**Test.** `OverrideTest.aCutOffHubShowsWhetherAnotherUnitHasThatWaybillWithMore` and `OverrideModelTest.aCutOffHubShowsTheWaybillsAndSheetsThatTheDeskHasEnteredAgain`. `OverrideTest.norToEnterAWaybillThatAnotherUnitHasWithMore` has no hub, and is expected to fail.
