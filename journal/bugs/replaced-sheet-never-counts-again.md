# A sheet whose replacement was undone is "imported", and nothing counts

Status: fixed

Kind: Loss. **Found by** an independent test of imports, on real processes, at d230d364.

**How it showed.** Monday's sheet is replaced by Tuesday's, which is undone. Monday's again exits with 0 and prints its total, and the sum stays 0.

**Cause.** Only an import's direct successor was looked at, and only if that was a standing undo.

**Fix.** The whole line of successors is followed. If it has an undo, the file is refused with the way to make it count.
A file whose line has only replacements still changes nothing, since a later version counts for it.

**Test.** `SameRowsTest.aSheetWhoseReplacementWasUndoneIsRefusedWithAWayToMakeItCount`.
