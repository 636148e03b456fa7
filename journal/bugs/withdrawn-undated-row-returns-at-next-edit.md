# A withdrawn row of a sheet with no times comes back at the next edit

Status: fixed

**Found by** an independent test of imports. Release 0.4.0 has it too.

**How it showed.** A `set` sheet said that R12 was open. That was about R21, so the office reported R21 and superseded the row. The clerk edited another row and imported the file. R12 read open again with no doubt, and was a go.

**Cause.** The doubt `revived` pairs two rows by their time, and with no `--time` every row takes the time of the saving. The importer looked only for later reports on the same key.

**Fix, in part.** `WithdrawnRows` finds the last version's rows that were superseded from another key: by this unit in its outbox, and by any unit with `--hub`. Such a row is refused while it is unchanged.
`--older skip` leaves it out, and the version lists it as withdrawn, so later edits need no hub. `--older keep` makes it count. A row that was superseded on its own key is left alone, since a disagreement there is contested.

**Still open.** The row comes back if the importer cannot see the withdrawal: another unit made it and there is no `--hub`, or it reaches the hubs after the next import. `--time` avoids that.

**Options that were weighed, and not built.**

| Option | Why not |
|---|---|
| Give an unchanged row its earlier time, so that `revived` pairs them | The manual says that a row is as old as its file. `@age` would turn to no-go on every road that a daily sheet did not change |
| Write an unchanged row as a copy, with the earlier one as its origin | It would be a spare copy of a void row, and never count |
| Give the row a mark that lasts while it is unchanged, and pair by that | It would show which rows of a protected kind changed. A row that `resolve` confirmed would be in doubt again at each edit, so the rule must also ask from which key it was superseded. This is the likeliest whole fix |

**Test.** `ImportedReportsTest.theNewerOfARowAndAReportWinsWhateverWasSkipped` now withdraws rows, and failed in 28 of its 60 new stories. `andOneWhoseWithdrawalTheImporterCannotSeeIsInDoubt` is expected to fail.

**Cost.** With `--hub`, such an import asks for the records of its kind that have the last version's time, and for the history of each superseded row's key.

## Since 0.5

An unchanged row keeps its time, which is the first option above. So `revived` pairs it with the withdrawn one, with no hub. The price is the one foreseen: `@age` no longer sees a saving that did not change a row, unless it has `--older keep`.
`WithdrawnRows` is gone. With `--hub`, a row is listed if it is superseded and no later report agrees with it. `andOneWhoseWithdrawalTheImporterCannotSeeIsInDoubt` passes.

A unit that may not read a sealed kind cannot tell that a row is unchanged, [and must not](protected-sheet-skips-changed-closure.md). There it still takes `--hub` or `--time`.
