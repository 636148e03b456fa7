# A restored unit goes on from the longest branch, which may be dead

Status: fixed

Found by the independent test of units at f41f734, as a lead.

**How it showed.** After a fork, a second restore went on from the abandoned branch, and left the unit's latest
reports on another.

**Cause.** `UnitNode.tipAhead` chose by size.

**Fix.** It chooses the head that was signed last, by the unit's own clock. Nothing saved is lost either way.

**Test.** `RestoreTest.itGoesOnFromTheBranchThatWasWrittenLastAndNotTheLongest`. It fails without the fix.

**Cost.** None.
