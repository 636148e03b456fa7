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

For a while the script then gave no verdict: it waits for all three hubs to have a *direct* link to the far hub, whose uplink was
full for 20 s, so that its links were passed over. That was [a bug of its own](short-outage-clogs-thin-link.md). It still
happened now and then, since such a link [stayed unused for two minutes](healthy-link-passed-over-after-outage.md).

**Cost.** None seen. `status` still counts what hubs out of reach hold.
