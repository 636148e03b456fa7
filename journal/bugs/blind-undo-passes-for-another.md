# An undo at a unit that knows nothing of the sheet is dropped in silence

Status: fixed

**Found by** `DepotModelTest`, seed 758, before any release had it.

**How it showed.** u0 undid a sheet and imported it again. u1, with no hub and a slow clock, then undid it. The rows counted, with no doubt.

**Cause.** An undo's version was a hash of the versions that it followed. Both undos followed none, so u0's import seemed to follow u1's undo too.

**Fix.** Each undo has a random version. Two undos have no rows to differ in, so nothing was gained by making them equal.

**Test.** `NamedSheetsTest.anUndoIsNotTakenForAnotherThatALaterVersionFollows`.
