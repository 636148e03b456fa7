# A restored unit doubles a sum with no doubt if it repeats an import under `--separate`

Status: fixed

Kind: Wrong. **Found by** the independent test of the late fixes to imports. It came from [giving such rows ids of their file](equal-load-lost-after-restore.md).

**How it showed.** Import with `--separate`, restore the unit, fetch the file again and repeat the command. The sum was 20 for 10, `complete` and in no doubt. So it was with an untouched file, if only the second import had the option.
Under `set`, an old sheet reopened a road in the same way, and with no option too if the backup knew an earlier saving of it.

**Cause.** A restored unit asked for `--hub` only if it knew no import of the rows and had no `--separate`. Every other way to a new id skipped the check.
Readers raise no doubt, since the unit goes on in the same log.

**Fix.** The check is in the one method that gives rows a new id, `ImportPlanner.fresh`. A unit that knows of records which it has not read makes no new import until it has read them.

The model test imports a load in four ways, and brings its rows again in six. The other options were weighed on paper against those cases.

| Option | Why not |
|---|---|
| Ids from the rows alone | A second equal load is saved and never counts |
| Ids from the rows and the file's name | It mends a refetched file, but not one that first came with no option or as a correction |
| A doubt on equal imports in one log | The sum still doubles, `set` and `log` get no doubt, and daily equal rations would need a mark to stay out of it |

**Cost.** A restored unit needs a hub and a token once before its next import, and `--separate` no longer gets round that. No rule could do without: one folder, file and command
are a retry or a second load, according to what the unread records hold. `append` still works, and so does an import at another unit, where a repeat is in doubt.
The log has no file names, so a second load that equals a forgotten one is refused until it has a column that tells the two apart.

**Test.** `ImportHistoryTest.rowsThatComeAgainCountJustIfTheyAreAnotherLoad` at a restored unit, and `aRestoredUnitDoesNotReopenARoadUnderSeparateOrWithALaterSaving`, failed without the fix.
`SameRowsTest.aRefetchedFileIsNotWrittenAtAUnitThatKnowsItHasForgotten` has the first case.
