# An edited copy at a unit of the other release doubles a sum with no doubt

Status: fixed

**Found by** reading the limits in [sheets.md](../sheets.md).

**How it shows.** Before release 0.4, a unit of 0.3 imports a file, and a unit of 0.4 imports it with one row changed. Both count, with no doubt.

**Cause.** The two releases made different marks for the sample.

**Fix.** A sample has up to 12 of 0.3's marks, and new ones in the rest of its 16 places. All 16 would have lost the doubt on a copy with a new column. A hub of 0.4 needs one shared mark.
A hub of 0.3 wants half, so it misses a file of under nine rows until it is upgraded.

**Test.** `OldImportsTest.alsoIfThatUnitRunsTheReleaseBefore`, with a sample that 0.3's code made.
