# Manifests for routed hubs fill the one link between two regions

Status: fixed

Found by an independent test of the core and links at f6152732, with no fault injected.

**How it showed.** Eight hubs in two regions, of which only one pair could talk across, at 512 kbit/s. Three units each appended 20
small records a second, one at a time. After 90 s about 20 of each unit's 2,000 were saved, and the far hubs were `provisional`. The
relay had sent 12 MB of control messages and 0.16 MB of records. The same records, ten at a time, were saved within a second.

**Cause.** Each bundle costs a manifest and a receipt for each hub, whatever it holds. A hub spaced its bundles by its median
*direct* peer, which was near. Routed manifests go before pulls and are never dropped, and their sender cannot see the relay's queue.
Routed reports were spaced by half their round trip, which rises only slowly with a queue.

**Fix.** One measure, `LinkMonitor.spacingMillis`, says how far apart small messages must be on the way to a peer: four times its
queue, up to 2.5 s. On a route, the queue is how far the echoes' round trip lies above its least. Reports go by it, and bundles go
by that of the slowest hub that a save needs. A routed hub that no save needs gets a manifest only when receipts are overdue.

| Hubs, Mbit/s across, records a second | Shape | Saved in 90 s, before | After | Median wait for a save, s |
|---|---|---|---|---|
| 8, 0.256, 20 | One link | 639 of 1,822 | 1,818 | 32 → 0.9 |
| 8, 0.512, 60 | One link | 5,438 of 5,543 | 5,450 | 1.2 → 0.6 |
| 12, 1, 100 | One link | 8,572 of 9,070 | 8,998 | 3.7 → 1.1 |
| 8, 0.256, 20 | All linked | 1,277 of 1,822 | 1,794 | 17 → 1.3 |
| 12, 1, 60 | All linked | 5,509 of 5,543 | 5,489 | 1.0 → 0.6 |
| 5, 0.256, 20 | All linked | 1,819 of 1,822 | 1,818 | 0.20 → 0.22 |

Timed simulator, one seed each.

**Other ways.** Eight times the queue, with a link counted as full from 150 or from 50 ms, was no better, and at 12 hubs worse: medians of 2.4
and 2.0 s. Spacing bundles by how long saves have been taking was not built: one unit that can never save would slow all the others
at its hub. Skipping manifests for each peer would leave the last bundle of a burst waiting for a second request.

**Test.** `DamagedLinksTest.smallBundlesLeaveRoomForRecordsBetweenTwoRegionsOfFour`, seen to fail in both shapes without the fix. The script is right on real hubs.

**Cost.** A save that needs a routed hub may wait 200 ms longer for its bundle, and up to 2.5 s on a full path. When such a load begins
at once, saves take up to 20 s for the first half minute, until the queue that the start left has drained.
