# Accepting a record is not pushing it

Promise 5 says that a hub which is cut off still accepts writes. Flow control says that what the cluster cannot carry waits in the outboxes.
Both used one decision, so any fault that looked like an overload stopped a hub from accepting.

## At the hub

The pace decides when a record is pushed. It may delay accepting for 2 s, after which a hub accepts:

- all that a unit has waiting, if that is within 1,000 bytes a second and 16 kB at once, whatever its peers do; and
- everything, if it is cut off.

The wait is kept by unit. It was kept by connection, and a unit that tried three hubs in turn began again at each.

| Option | Result |
|---|---|
| Accept everything after the wait, cut off or not | Not built. `OverloadTest` rightly demands that a heavy unit's records wait in its outbox |
| Accept at once, with no wait | Not built. Every brief queue would send records by the hub's backlog, which is over a second slower |
| Call a hub cut off when 2 s of pushes wait | One record of 1 MB on 1 Mbit/s is enough for that. The median save went from 16 s to 96 s. With 20 s it is 22 s |

## A unit that tries other hubs

From one hub, a partition and a withholding liar look the same. So the unit must try other hubs, and each lacks what the last accepted.

| Option | Result |
|---|---|
| Stay while the hub accepts | Not built. A liar would keep the unit for good |
| Send the next hub the new records first, and the old as a fill | Not built. Hubs take it that a unit skips only what is saved, and nothing is saved until the whole fill is in |
| Keep both links, and give the next hub one credit's worth | A new link starts fast and flooded an uplink of 0.8 Mbit/s. That made the old hub look overdue, which lifted the limit. The longest wait was 8.4 s |
| Keep both links, and give the next hub 4 KiB | Kept. The longest wait in the same run was 1.7 s |
| Keep the old link for 15 s after the first save | At six tenths of the link the next hub could never catch up, and both lagged. The link now lasts only while the next hub gains |

`AcceptingTest.aUnitWithNoRoomToSendEverythingTwiceGetsFreeOfAHubThatOnlyAccepts` depends on its seed. Its first case passed one of seeds 4 to 11 on `b8a09568`, and one after the changes to pacing that followed.
The unit always gets free, but by doubling waits, so only after 42 to 74 s. It has then mostly not caught up by the test's end.

The table's figures are from the timed simulator, one seed each.

These changes shifted the timing of `PhotosTest`, whose unit then went home in the middle of an upload, and flooded its thin link. The build before had a save of 2.0 s too, at another seed.
A unit now makes no dial by choice while it uploads.
