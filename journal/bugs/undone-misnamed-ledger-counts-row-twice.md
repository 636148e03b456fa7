# A row of a misnamed, undone ledger was added to a count

**Found by** a review of 0.4.1, with the script of this name.

**How it showed.** A grown ledger was imported under a wrong sheet name and undone. After a count it was imported under the right one, and its new row was added again.

**Cause.** To spare ledgers needless doubts, an undone sheet was passed over unless the ledger began after the undo.

**Fix.** There are two. A first version is refused if it has the rows of another sheet, so the sums do not double in the first place. And every undone import's rows are now [absent rows](../accepting-changes.md#absent-rows) of the unit's next import, whichever sheet that is.

**Test.** `ClerksModelTest`, and `UnnamedImportsTest.aMendedRowIsInDoubtWhateverElseWasTakenBack`.
