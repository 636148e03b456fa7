# An undo at a unit that forked exits with 0, and the row stands for good

Status: open

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** `--undo` takes an import back, with `--hub` if the unit was restored (`docs/importing.md`).

**How it showed.** The undo exited with 0, and the row stood in a `complete` answer with no doubt. `--undo --hub` then said that there
was nothing to undo. It showed in three runs of three, and the control passed.

**Cause.** This is `undo-after-restore-does-nothing` with no hub in reach after the restore. A fork leaves no hole, so `Withdrawal`
supersedes only this branch's rows, which are repeats. `ImportTrace.isWithdrawn` counts the ids that were superseded without asking
whose they are, so the hub's log does not mend it.

**Steps.** Use one hub, and import at `u0` with `--kind road --op set --key key --value value`.

1. Append any record, and copy the unit's folder. Import `roads.csv` (`R1,closed`), and put the copy in place of the folder.
2. Stop the hub. Append any record, and import `roads.csv` again, both with `--wait 0s`.
3. Start the hub, and run `muster flush`.
4. Import the file with `--undo`, and then with `--undo --hub`. A fresh query gives `closed`.

The control runs `muster flush` before step 2.

**Where it stands.** Not tried. With no hub, a unit cannot know of its other branch. With one, `ImportTrace` should count only
superseded ids that are the rows' own. `ImportHistoryTest.anUndoAtAUnitThatForkedTakesBackTheRowsOfBothBranches` is expected to fail.
