# Rows that were brought back are called "taken back", and the advice doubles them

Status: fixed

Kind: Wrong, and brought by [an earlier fix](replaced-sheet-never-counts-again.md). **Found by** an independent test of the fixes to imports, on real processes, at ce0f335c.

**How it showed.** A file is undone, and brought back from a copy. A rerun of the first file is refused, and doing as it says gives 200 for 100.

**Cause.** Any undo among an import's successors was enough, even one before the same rows came back.

**Fix.** Only an undo after the last import of these rows in that line counts. If some other import of them stands, the refusal names it.

**Test.** `SameRowsTest.rowsThatACopyHasBroughtBackAreNotCalledTakenBack`.
