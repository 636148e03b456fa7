# A corrected sheet that a restored unit imports with no link doubles every row, with no doubt

Status: fixed

Kind: wrong. Found by an independent test of sums, at 5864025a.

**Promise.** importing.md: a file that may be a version of an earlier import is refused, or if the unit cannot know, its keys are in doubt.
The manual says the second only of two units. It does tell the user to `flush` after a restore, but names only contested `set` keys as the price.

**How it shows.** u0 imports four waybills. Its folder is put back from before that, and with no hub in reach it imports the sheet with one
amount corrected: exit 3, no warning. After `flush`, 500 is 1,000, `complete`, no doubt, and a take of 900 is a go.

**Cause.** The unit cannot know of the first import. The samples are alike, but `DoubleCounts.hasTwoUnits` asks for two unit ids, so two
branches of one unit pass for a unit that has said `--separate`.

**Control.** A second unit imports the corrected sheet: `imported_twice`, no go.

**Fix.** The rule is now about knowledge, not ids: two starts were written apart unless one branch of one log has both. `BatchWriter` has it, for same
contents, alike ones and corrections. The index notes the first strand that had a content or a mark, where it noted the first unit, and is rebuilt.

**Cost.** A restored unit that says `--separate` of a sheet like one on its other branch is doubted, as a second unit would be.

**Test.** `AlikeSheetsTest.twoBranchesOfOneUnitAreInDoubtAsTwoUnitsAre` compares random forks with the same sheets at two units, and the index with the merge.
