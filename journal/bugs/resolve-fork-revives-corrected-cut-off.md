# `resolve-fork` signs a cut-off again that its own branch had corrected

Status: fixed

**Found by** the independent test of the runbooks.

**How it showed.** The branches kept 8 and 9 records, and after the choice none counted.

**Cause.** [An earlier fix](resolve-fork-drops-moved-cut-off.md) judged each revocation of the other branch by itself. An early one at 0 was lower than 8, and its correction was not.

**Fix.** Only a branch's last cut-off for each unit is looked at. A branch that any other has abandoned moves none.

**Test.** `ForkResolutionTest` failed without the fix. The script now exits with 0.
