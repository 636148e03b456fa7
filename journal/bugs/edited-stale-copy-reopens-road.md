# An edited stale copy reopened a road

Status: fixed

**Found by** the script `edited-stale-copy-reopens-road`, in the review of 0.5.0.

**How it showed.** A road was closed with its time left as it was. The copy from before, with a remark added, opened it again.

**Cause.** Such a row was listed only if another unit had written the last version, and whole rows were compared as one text.

**Fix.** A row is listed if it changes any cell to what an earlier version had, unless it has a later time of its own. See [the one comparison](../one-comparison.md).

**What it cost.** A state that returns under the same time needs `--accept`.

**Test.** `ReportsOfOneDayTest.norTheUnitsOwn` and `RoadsModelTest`.
