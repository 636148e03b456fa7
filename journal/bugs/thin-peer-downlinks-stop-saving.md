# A hub whose peers have thin downlinks stops saving for a while

Status: open

**Found by** a tester of the fix for [a full uplink](short-cut-stops-saving-on-full-uplink.md), with the script `thin-peer-downlinks-stop-saving`. Release 0.4.0 has it too.

**How it shows.** Two of three hubs have downlinks of 300 kbit/s, which carry about 18 records of 1 kB a second. A unit writes 60 a second through the third.
Saving stops for about 40 s at a time, while the hub goes on accepting, and a quiet unit at that hub waits as long.
On real processes it showed in 4 of 5 runs with a cut of 8 s, and in 2 of 3 with none. It does not show if the hub's own uplink is the narrow link.

**Cause,** from reading the code and the metrics. `Sender` drops live bundles that have waited 3 s, which leaves a gap at both peers. Later pushes then save nothing.
`BacklogPush` declines pulls of a log that it is releasing, and goes back to what was dropped only once it has stalled.
But it takes every send wait of over 1 s for a large record on its way, so it does not see the stall.

**Test.** `FullUplinkTest.andThroughThoseDownlinksAfterACut`, in virtual time, is expected to fail. In the 19 s after the cut, 13 records are saved, and later none for 10 s.
`aHubKeepsSavingThroughItsPeersThinDownlinks` leaves out the cut, and passes.
