# `--totals-at` dropped the next real row

Status: fixed

**Found by** the script `totals-at-drops-the-next-real-row`, in the review of 0.5.0.

**How it showed.** The ledger grew, and the same line number left out an issue and added the total.

**Cause.** A line's number was not tied to its row.

**Fix.** A sheet record says which rows were left out, by key and amount or by the label of a total. Any other is listed. See [the one comparison](../one-comparison.md).

**What it cost.** A total with no label is asked about whenever its amount changes.

**Test.** `VersionCheckTest.aRowThatAnOptionNewlyLeavesOut`.
