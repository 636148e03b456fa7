# A merged cell hid a closure

Status: fixed

**Found by** a trial of a clerk's work, and then the script `merged-cell-hides-closure`.

**How it showed.** One merged cell said `closed` for two roads. The second was stored with no state, so a complete list of closed roads lacked it. With `--skip-blank-keys`, the rows under a merged key were left out.

**Cause.** A tab lists its merges after its rows, and that list was never read.

**Fix.** [Cells now keep their type and flaws](../cells-as-they-are-shown.md). A first pass finds the merges, and a used cell in one is refused by its address.

**Cost.** A second pass over the tab's XML.

**Test.** `WorkbooksTest.aMergedCellIsTakenNeitherForABlankOneNorForWhatItCovers`, and `mergesThatOnlyLayATableOutAreRead` for those that must pass.
