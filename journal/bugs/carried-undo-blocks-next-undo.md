# An import cannot be taken back at a unit that was carried the undo of the same rows

Status: fixed

Found as a lead by the independent test of the fixes to units and imports at 7272d48.

**How it showed.** In a test: the successor's log has the opposites, and not their rows. It imported the file, and `--undo` then
said that no such import stood, though the rows counted.

**Cause.** The new import got the old one's id, so the carried opposites passed for its own.

**Fix.** Rows get another id if the log already takes back the plain one.

**Test.** `PartOfTheLogTest.rowsWhoseUndoWasCarriedHereCanBeImportedAndTakenBack`, seen to fail without the fix.
