# A stale stocktake undid a mended count

Status: fixed

**Found by** the script `stale-stocktake-undoes-mended-count`, in the review of 0.5.0.

**How it showed.** 840 was mended to 480, and an old copy brought back 840.

**Cause.** Counts skipped the comparison.

**Fix.** They go through the same one as every op. See [the one comparison](../one-comparison.md).

**What it cost.** None that we saw.

**Test.** `VersionCheckTest.aRowThatGoesBack`.
