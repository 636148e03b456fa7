# A sum is wrong with no doubt when only a part of an import or an undo counts

Status: fixed

**Found by** `CarriedStockModelTest`, at seeds 56, 86 and 2,240, while the rules were rewritten. It was not run on processes.

**How it showed.** A sheet has several rows for one key. Hubs have some rows of a second unit's import of it, and the desk resolves
the doubt. The other rows arrive, and count twice with no doubt. Or a cut-off falls among the opposites of an undo, and the rows
that are left count beside another unit's, with no doubt.

**Cause.** The rules knew only where a batch starts in a sum.

**Fix.** They also know where it ends. A correction that saw the start and not the end is in doubt, and an import is live
until its last row has an opposite.

**Cost.** The index has one more small entry for each row of an import that repeats a key. It was not timed.

**Test.** `CarriedStockModelTest`, which failed at those seeds before each part of the fix.
