# A new column made old reports fresh

Status: fixed

**Found by** the script `new-column-makes-old-reports-fresh`, in the review of 0.5.0.

**How it showed.** A blank column changed every whole-row value, and each row took the file's time.

**Cause.** Another value was taken for an edit.

**Fix.** Other columns are listed. Once they are accepted, every row still keeps its old time. See [the one comparison](../one-comparison.md).

**What it cost.** A row that is edited in the same saving is not fresh either.

**Test.** `RoadsModelTest`, which checks each row's time.
