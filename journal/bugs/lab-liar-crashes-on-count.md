# The lab's lying hub crashes on a count

Status: open

**Found by** the [independent check of the release](../independent-check-of-the-release.md), at seed 23.

**How it shows.** The liar stops when it tries to corrupt a count, which fails the run. Real hubs never load that code.

**Cause.** `Tampering.flipped` makes the record again without its details.

**Test.** None in the repository.
