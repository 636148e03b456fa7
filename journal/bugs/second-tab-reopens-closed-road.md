# A workbook's second tab reopened a closed road

Status: fixed

**Found by** the script `second-tab-reopens-closed-road`, in the review of 0.5.0.

**How it showed.** Each tab was compared with the other, so an unchanged row passed for new.

**Cause.** A file with no name was known by its path alone.

**Fix.** It is known by its path and tab. A row replaces a differing report of its unit only if its time cell proves the order, or it is accepted. See [the one comparison](../one-comparison.md).

**What it cost.** The first import of a tab after the upgrade is compared as a new file.

**Test.** `WorkbooksTest.eachTabIsAListOfItsOwn`.
