# The undo of Monday's sheet takes back Wednesday's

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** `--undo` takes back the import "of this file" (`docs/reference/importing.md`).

**How it showed.** A road was closed, open and closed in three daily sheets. `--undo` of Monday's file exited with 0 and took
back Wednesday's import, so the road was `open` in a `complete` answer with no doubt. It showed in three runs of three, and
the control passed. 0.2 does the same.

**Cause.** `ImportCommand.toUndo` asks `ImportPlan.standing` for the latest import with these rows. Under `set`, several
such imports can stand, and their paths are not compared. By the same code, an undo that is run twice takes back both.

**Steps.** Use one hub, and import at `u0` with `--kind road --op set --key key --value value`.

1. Import `monday.csv` (`R1,closed`), `tuesday.csv` (`R1,open`) and `wednesday.csv` (`R1,closed`), saved three, two and one
   days ago.
2. Import `monday.csv` with `--undo`. A fresh query gives `open`.

In the control, Wednesday's sheet also has `R2,open`.

**Fix.** Under `set`, if this path has had an import of these rows, only that one is taken back.
`ImportHistoryTest.anUndoTakesBackOnlyItsOwnDaysSheet` shows it.
