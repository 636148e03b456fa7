# A moment of contact with hubs far ahead stops saving for good

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** Two of five hubs with a backlog of 100,000 records reached the others for two seconds, and
died. The other three said `complete` and never saved again.

**Cause.** A hub that is over 60,000 records behind stops its pushes. That count went by every peer's last
inventory, in reach or not, and a hub that took no pushes was sent no bundle, so it signed no receipt.

**Fix.** The count that decides on pushes is of direct neighbours only. And saving no longer depends on that
choice: see [healed-split-stops-saving](healed-split-stops-saving.md).

**Test.** `DamagedLinksTest.aBriefContactWithHubsFarAheadStopsNoSaving`. Without the fix its run saved 24 of 142
records, and with it all. The script exited with 0.

Since links with no echoes are passed over, the script often ends with no verdict: it waits for all three hubs to have a
*direct* link to the far hub. That hub's uplink is full for the first 20 s, on 0.2 as well, so two of the three now reach it by
a route. A copy that takes either way as contact was right in two runs of two, with all three hubs over 99,000 records behind.

**Cost.** None seen. `status` still counts what hubs out of reach hold.
