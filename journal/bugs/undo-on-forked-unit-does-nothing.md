# An undo at a unit that forked exits with 0, and the row stands for good

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** `--undo` takes an import back, with `--hub` if the unit was restored (`docs/reference/importing.md`).

**How it showed.** A unit imported a sheet, was restored, imported it again with no hub in reach, and ran `flush`. The undo
exited with 0, and the row stood in a `complete` answer with no doubt. `--undo --hub` then said that there was nothing to undo.
It showed in three runs of three, and the control passed.

**Cause.** A fork leaves no hole in the outbox, so the undo superseded only this branch's rows, which are repeats.
`ImportTrace.isWithdrawn` then counted the ids that were superseded without asking whose they were.

**Fix.** A unit [notes how far its other copies wrote](../other-copies.md), and an import treats that as it does a hole: the
undo asks for `--hub`. With a hub, an import is withdrawn only once none of its counted rows stands, so a second undo mends one
that missed. One case [was fixed later](undo-misses-branch-that-no-hub-has-shown.md).

**Test.** `ImportHistoryTest.anUndoAtAUnitThatForkedTakesBackTheRowsOfBothBranches` was seen to fail without either half.
`RestoreTest.itNotesHowFarItsOtherCopyWrote` was seen to fail without the note.

**Cost.** A forked unit needs `--hub` once before a new import, and to take back any import that began below the other
branch's end.
