# `carry` ends the doubt on a delivery that two units imported, if it carries the replacement

Status: fixed

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: wrong (a wrong go; a wrong sum with no doubt). Same root as carry-ends-doubt-of-undo.

**Promise.** queries.md: `imported_twice` when "two units added the same file's rows, or one of them a replacement of that file".

**Shows.** u0 and u1 import one delivery of 100, and u0 `--replaces` it with 110: 210, `imported_twice`. u0 is revoked between the two imports, and carried. The sum is 210 with no doubt, and a take of 200 is a GO.

**Cause.** `DoubleCounts.findSameSheets` links an import, its undo and its successor within one unit id. After the carry the old rows are superseded and left aside, and the copy of the replacement replaces nothing.

**Control.** The cut-off is after the replacement: the doubt stays, and it is a no-go.

**Fix.** What an import replaces is read from the undos of all who have held its unit's name. See [one rule for stale batches](../stale-batches.md).

**Test.** `DoubtRulesTest.aReplacementThatWasCarriedStillDoublesItsSheet`, which failed before, and `CarriedStockModelTest`.
