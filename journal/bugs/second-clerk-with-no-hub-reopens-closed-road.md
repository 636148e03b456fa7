# A second clerk with no hub reopened a road that she had closed

Status: fixed

**Found by** the script `second-clerk-with-no-hub-reopens-closed-road`, in the review of 0.5.0.

**How it showed.** Her unit had not seen the sheet, so an unchanged "open" passed for new.

**Cause.** The file's date proved the row later than her report.

**Fix.** A row replaces a differing report of its unit only if its time cell proves the order, or it is accepted. See [the one comparison](../one-comparison.md).

**What it cost.** A new file with no times is asked about each road on which it differs from the unit's word.

**Test.** `RoadsModelTest`, with the habit `APART`.
