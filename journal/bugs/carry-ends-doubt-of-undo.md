# `carry` ends the doubt on an amount that an undo and a correction both took back

Status: fixed

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: wrong (a wrong go; a wrong sum with no doubt). Needs a cut-off between an import and its undo, as in "A gap in a log".

**Promise.** queries.md: `corrected_twice` when "a correction and an undo" may take back the same amount. administration.md says that "the new unit knows nothing of the old one's imports", but not that a doubt goes while the wrong sum stays.

**Shows.** 500 in stock. A sheet of -100 is imported at u0 and u1. The desk resolves to 400, and u0 also undoes its import: 500, `corrected_twice`. u0 is revoked between its import and its undo, and carried. The sum is 500 with no doubt, and a take of 500 is a GO.

**Cause.** `DoubleCounts` pairs an undo with its import by `Named(unit, name)`. The copy of the undo has the new unit's id, so `findCorrectedTwice` and `findUnseenBy` find no undo. a1e6e245 mended only carried corrections.

**Control.** The cut-off is after the undo: the doubt stays, and it is a no-go.

**Fix.** An undo is paired with the import whose row it supersedes, in whichever log that is. See [one rule for stale batches](../stale-batches.md).

**Test.** `DoubtRulesTest.anUndoThatWasCarriedStillMeetsACorrection`, which failed before, and `CarriedStockModelTest`.
