# A replaced sheet counts again once the undo that linked it to its replacement is excluded

Status: fixed

**Found by** `CarriedStockModelTest`, at seed 3,549, while [the rule for stale batches](../stale-batches.md) was written.

**How it showed.** A unit imports a sheet of 200 and replaces it. The unit is revoked, and the replacement is carried to a new key. The
cut-off is then lowered to before the first import. The sum is 200 and in doubt, and a `resolve` confirms it. The new unit imports
the first version of the sheet. The sum was 400, with no doubt.

**Cause.** The undo names the import that replaces its own. With the undo excluded, no record that counts did, so the two versions
were as any two files.

**Fix.** Excluded records are still in the frontier. Those that stood when a counted import was carried now tell what it replaced: an undo by its
blob, and the earlier rows by their sample. They still count for nothing. What a thief wrote past the cut-off of the carry is not heeded.

**Options,** weighed on paper.

| Option | What is wrong with it |
|---|---|
| Match the end of the replacement's name, which is a hash of the name that it replaced | It finds only the last version, and no edited copy |
| List all earlier versions in each row | A sheet that is replaced daily grows by 8 bytes a row each day, and 0.2 wrote no such list |
| Doubt a carried replacement of unknown descent beside every later import | No `resolve` would end that |

**Test.** `CarriedStockModelTest.aReplacedSheetCountsOnceOrIsInDoubtThoughItsUndoIsExcluded`, which got 400 for 200. The random days no longer avoid the case,
and 4,000 seeds passed. `CarriedSumsTest` holds the index to the merge.
