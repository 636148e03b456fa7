# A hub whose peers have thin downlinks stops saving for a while

Status: fixed

**Found by** a tester of the fix for [a full uplink](short-cut-stops-saving-on-full-uplink.md), with the script `thin-peer-downlinks-stop-saving`. Release 0.4.0 has it too.

**How it shows.** Two of three hubs have downlinks of 300 kbit/s, which carry about 18 records of 1 kB a second. A unit writes 60 a second through the third.
Saving stops for about 40 s at a time, while the hub goes on accepting, and a quiet unit at that hub waits as long.
On real processes it showed in 4 of 5 runs with a cut of 8 s, and in 2 of 3 with none. It does not show if the hub's own uplink is the narrow link.

**Cause,** from reading the code and the metrics. `Sender` drops live bundles that have waited 3 s, which leaves a gap at both peers. Later pushes then save nothing.
`BacklogPush` declines pulls of a log that it is releasing, and goes back to what was dropped only once it has stalled.
But it takes every send wait of over 1 s for a large record on its way, so it does not see the stall.

A trace in virtual time showed a second cause. After the cut, the hub's estimate of its uplink is back at its first guess of 4 MB/s, and its send wait reads 0.
So it releases about 1,000 records in 2 s, next to none of which arrive. It then sends them again as bulk, beside new records that save nothing.

**Tried, and not kept.** A long send wait counted as progress only if the release had nothing on its way, or a bundle of over 512 kB.
The script then passed in 2 of 2 runs, and so did the test below. But the first 19 s after the cut still saved only 13 records.
By reading, it would also take another unit's large record, or one of 400 kB, for a stall, and send it all again. The other tests were not run with it.
A better sign of a stall may be that the transport has dropped a bundle.

**Fix.** [A cursor for each log, and a window that only saves open](../one-window.md). The hub never has more under way than its peers are storing, and
[nothing is dropped for a peer that saves need](../cutting-off-a-slow-peer.md). In virtual time the quiet unit's longest wait fell from 50 to 1.6 s.

**Test.** `FullUplinkTest.andThroughThoseDownlinksAfterACut`. `aHubKeepsSavingThroughItsPeersThinDownlinks` leaves out the cut.
