# A late report on a hot key killed a hub

Status: fixed

**Found by** a review of 0.3.

**How it showed.** A key had two million reports, and the last was dated a few seconds before the one before. Two reads of it at once
ran the hub out of memory, and so they did at every other hub.

**Cause.** Whenever a unit's last report was not its newest, the search for hidden reports kept several objects for each record of the key.
The newest report of a sum, corrected sums and forks with repeated ids also read the whole series.

**Fix.** Every read now works from [a tree of subtotals](../bounded-reads.md), and no code is left that visits a whole series.

**Test.** `BoundedReadsTest`, whose history `LATE_REPORT` is this case.
