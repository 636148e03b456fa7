# The undo of a sheet also voids the day before's, if that had the same rows

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** A `set` file that was saved later, under another path, is a new report, and `--undo` takes back the import of
that file (`docs/reference/importing.md`).

**How it showed.** Tuesday's and Wednesday's sheets both closed a road, and got two import ids. The undo of Wednesday's named
only that one, and yet brought back Monday's `open`, with no doubt. Nobody had taken back Tuesday's closure. It showed in
three runs of three, and the control passed. 0.2 also ends at `open`, but there Wednesday's sheet is no import of its own.

**Cause.** `ImportWriter` marks the twin as replaced, so `RestoredReports` counts it among the void imports. That suits a
copy of one file, but not an unchanged daily report, and neither the manual nor the output tells of it.

**Steps.** Use one hub, and import at `u0` with `--kind road --op set --key key --value value`.

1. Import `monday.csv` (`R1,open`), `tuesday.csv` (`R1,closed`) and `wednesday.csv` (`R1,closed`), saved three, two and one
   days ago.
2. Import `wednesday.csv` with `--undo`. A fresh query gives `open`.

In the control, Wednesday's sheet also has `R2,open`.

**Fix.** Twins are gone. Each new report is an import of its own, and is taken back by itself.
`ImportHistoryTest.anUndoTakesBackOnlyItsOwnDaysSheet` shows it.
