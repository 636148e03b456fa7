# A merged cell reported the state that it covered

Status: fixed

**Found by** the script `merged-cell-reports-its-hidden-state`.

**How it showed.** LibreOffice keeps what a merge covers. Two roads showed `closed`, and the second was reported open.

**Cause.** That of [the hidden closure](merged-cell-hides-closure.md).

**Fix.** The same. Filling in blank cells from the first would have left this one.

**Test.** `WorkbooksTest.aMergedCellIsTakenNeitherForABlankOneNorForWhatItCovers`, and `mergesThatOnlyLayATableOutAreRead` for those that must pass.
