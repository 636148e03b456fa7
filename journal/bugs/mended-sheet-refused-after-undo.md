# A file that was undone and mended is refused with "Both would count"

Status: fixed

Kind: Promise. **Found by** an independent test of imports, on real processes, at d230d364.

**How it showed.** The refusal named the undo as an earlier version, though nothing counted.

**Cause.** An undo keeps its file's path, and was among the imports that new rows are compared with.

**Fix.** Imports of no rows are no rivals.

**Test.** `SameRowsTest.aFileThatWasUndoneCanBeMendedAndImported`.
