# A replaced sheet counts again once the undo that linked it to its replacement is excluded

Status: open

**Found by** `CarriedStockModelTest`, at seed 3,549, while [the rule for stale batches](../stale-batches.md) was written. It was not run on processes.

**How it shows.** A unit imports a sheet of 200 and replaces it. The unit is revoked, and the replacement is carried to a new key. The
cut-off is then lowered to before the first import. The sum is 200 and in doubt, and a `resolve` confirms it. The new unit imports
the first version of the sheet. The sum is 400, with no doubt.

**Cause.** The undo names the import that replaces its own. With the undo excluded, no record that counts does, so the two versions
are as any two files. Both imports are in one unit's log, where alike rows raise no doubt.

**What was tried.** No fix has been tried. The random days of the model avoid the case, by `hasNamelessVersion`, which a fix should remove.
Without it, seed 3,549 gives 110 for 10.

**The way around.** After lowering a cut-off, do not import an earlier version of a sheet whose replacement was carried.

**Test.** `CarriedStockModelTest.aReplacedSheetCountsOnceOrIsInDoubtThoughItsUndoIsExcluded`, expected to fail. It gets 400 for 200.
