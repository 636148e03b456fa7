# The lab's lying hub crashes on a count

Status: fixed

**Found by** the [independent check of the release](../independent-check-of-the-release.md), at seed 23.

**How it showed.** The liar stopped when it tried to corrupt a count, which failed the run. Real hubs never load that code.

**Cause.** `Tampering.flipped` made the record again without its details.

**Fix.** It keeps the record's version, details and listed ids. That cost nothing.

**Test.** `LiarTest.aCorruptedCountIsStillACount`.
