# A spell in which most reads fail, but not all, makes intact hubs lost

Status: fixed

**Found by** the independent test of the core at 9e082f60.

**How it showed.** With 85% of reads failing for 30 s at two of three hubs, both came back lost, and nothing was saved again.

**Cause.** The test for an outage gave each sampled sector three attempts, so the disk looked nearly half sound, and it was drawn anew for each failed
read. After one lucky draw, three more failures made bytes "gone": `tree` was emptied, or a replay skipped a batch. The test in the repo also failed at 50% and 70%.

**Fix.** Every read whose failure has a lasting effect goes through `BadSectors.read`: those of batches, of pages under repair, of `checkpoint` and `synced`, and the one before a
sector is blanked. It goes a sector at a time, since a read of many almost never gets through. The sample counts single attempts. If any of
those failed, the sector gets 72 more attempts, and otherwise 3, because a real bad sector can take seconds to fail.

A better sample alone, as was first suggested, would have left 50%: that is no outage, and one read in 64 fails six times running.

**Tests.** `BadSectorTest.aSpellInWhichOnlySomeReadsFailLeavesNoDoubt`, at five shares of failed reads. The fault simulator draws such spells too.
