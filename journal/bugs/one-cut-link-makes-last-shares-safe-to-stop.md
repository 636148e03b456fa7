# One cut link made a hub with the last shares safe to stop

**Found by** a tester, with the script `one-cut-link-makes-last-shares-safe-to-stop`, at 70ec57b1.

**How it showed.** With six hubs and `k` = 2, a photo was saved at three. One was emptied, and the link between the other two was down. One of those said `safe_to_stop`, and emptying it lost the photo.

**Cause.** `RefillWatch` took a file with fewer than `k` known shares for an upload that broke off, however many hubs had not answered.

**Fix.** Each silent hub that serves, or has yet to hand over, counts as a possible holder. The sweep's rule, which discounts `f` silent hubs, was not used: here the emptied hub has already spent that budget.

**Test.** `ShareDiskFaultsTest.aSilentHolderDoesNotMakeASavedFilePassForABrokenUpload`.

**Cost.** A hub with a share of an upload that did break off may not be safe to stop while the hubs that it cannot reach could make up `k`. It cannot tell the two cases apart.
