# A restored unit's undo passes for one that a correction of 0.2 superseded

Status: fixed

**Found by** an independent test of sums, at c34b17a5.

**How it showed.** A desk resolved a sum to 600 under 0.2, and so superseded record 1 of a depot. The depot was restored, and undid an earlier sheet as record 1 of a new branch. The sum was 650, with no doubt.

**Cause.** What corrections supersede was looked up by unit and position.

**Fix.** In the two places where a match spares a correction its doubt, the record must also be superseded, which is known by its id. In the others a false match can only add a doubt.

**Test.** `DoubtRulesTest.anUndoOnAnotherBranchDoesNotPassForARecordThatACorrectionSupersedes`, seen to fail without the fix.
