# The undo of a copy of Monday's sheet takes back Wednesday's

Status: fixed

Kind: Wrong. **Found by** an independent test of the fixes to imports, on real processes, at ce0f335c.

**How it showed.** A road is closed, open and closed in three sheets. Their folder is copied, or the unit is restored. `--undo` of Monday's file
exits with 0, and the road is open.

**Cause.** If no import had the file's path, the last one with its rows was taken.

**Fix.** The imports of these rows are narrowed by saving, name and path, as far as any fits. If those left may be of different files, the undo
is refused with their ids.

**Test.** `SameRowsTest.anUndoGoesByTheNameOfACopiedFileAndAsksIfThatDoesNotTell`.
