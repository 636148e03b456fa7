# A ref that took stock under 0.2 takes it again at a restored unit

Status: fixed

**Found by** an independent test of the upgrade, at d230d364.

**How it showed.** With a token that names its kinds, the ref got a second go, and 300 were left for 400, with no doubt.

**Cause.** Such a token may not read decisions, so the dispatcher asks for the ref's subtractions by their request ids. Those of 0.2 have none.

**Fix.** `OldTakes` already knew them by their place after a decision, but only for the age of a sum. The merge and the index now treat them
as takes everywhere, under their decision's id. The dispatcher is unchanged, and the token learns nothing of other kinds.

An override that reads no hub was [another bug](override-retakes-old-ref.md).

**Cost.** The index reads back one record if a run starts with a subtraction that has no id.

**Test.** `OwnRecordsTest.norIfTheReleaseBeforeMadeTheFirstTake`, seen to fail without the fix. The random logs of `IndexTest` now have more such takes.
