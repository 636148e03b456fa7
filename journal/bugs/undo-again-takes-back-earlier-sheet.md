# An `--undo` that is run again takes back an earlier import too

Status: fixed

Kind: Wrong. **Found by** an independent test of imports, on real processes, at d230d364.

**How it showed.** One file is saved and imported twice with the same rows. The first `--undo` takes back the later import, and the second the earlier.

**Cause.** The undo chose among the imports that stand, so each run found another.

**Fix.** It chooses the last import of the file, standing or not, and refuses if that is taken back. The refusal lists the ids of the others.

**Test.** `SameRowsTest.anUndoThatIsRunAgainLeavesAnEarlierSavingAlone`.
