# The history checker called an untouched preload `not_saved`

Status: fixed

**Found by** one seed in 121 of the gate `sole-holder`. The fault was the lab's, and nothing was lost.

**How it showed.** A unit's preload is on too few hubs to count as saved, and the unit happens to write nothing in the run.

**Cause.** We first thought that the timed simulator ended too early. But the lab makes each outbox with its preload marked as saved, so that unit would never have asked for receipts.

**Fix.** The checker demands a save only of units that wrote in the run.

**Test.** `DamagedLinksTest.aUnitThatAddsNothingToAnUnsavedPreloadIsNoViolation`.
