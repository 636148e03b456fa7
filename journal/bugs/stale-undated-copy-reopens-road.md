# An old copy of a list with no times reopened a road

Status: fixed

**Found by** the script `stale-undated-copy-reopens-road`, in the review of 0.5.0.

**How it showed.** R1 was open and then closed. The first copy, with R2 edited, opened it again.

**Cause.** Any changed row passed at the unit that had written the last version.

**Fix.** A row is listed if it changes any cell to what an earlier version had, unless it has a later time of its own. See [the one comparison](../one-comparison.md).

**What it cost.** In a list with no times, a road that really opens again needs `--accept`.

**Test.** `VersionCheckTest.aRowThatGoesBack` and `RoadsModelTest`.
