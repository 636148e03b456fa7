# Sharing a full uplink after a fault

**Problem.** New records went ahead of everything that mends a gap. On a full uplink they left no room for it, and saved nothing themselves.
A busy unit [stopped saving](bugs/short-cut-stops-saving-on-full-uplink.md), and a [quiet one starved](bugs/quiet-unit-starves-behind-busy-one.md).

| Option | Result |
|---|---|
| Hold a unit's new records until its backlog is out | Not built. The unit would wait for the whole backlog, and leave a hub that works |
| Accept them, push nothing, and leave the backlog at its own pace | Not built. An overload would pile up at the hub, and the backlog's pace is the least of all |
| A new run's room goes to its log's oldest unsent records | Kept. It adds no byte to the cluster's load. It is done only on a full uplink, since elsewhere peers park the new runs at no cost |
| Releases always get the uplink's whole queue | Not built. Each new record at that hub would wait 200 ms behind any backlog |
| Releases get as much as the busiest unit | Kept. They still keep to the cluster's pace for backlogs |
| Give new runs' room away in bulk too, after a stall | Undone. New records stayed on the way through one peer for 60 s, and two tests of `DamagedLinksTest` failed |
| Push what a save needs whenever the uplink has been full for 5 s | Narrowed. One record of 1 MB fills it for longer, and was sent twice. A wait of over 1 s does not count |
| Releases always go before the units' held records | Narrowed to a full uplink. `ManyUnitsTest` left 17 records unsaved |
| Ask for what the peers list at every ask | Narrowed to saves that are long overdue, at peers that gain. Receipts for records that were saved long before passed for progress, and `AcceptingTest` failed |

**Wrong guess.** We took the one check in `IntakeControl` for the whole cause. Mending it cured cuts of 2 s only, since longer ones also made the release stall.

The slowest save in seconds, in the timed simulator, one seed each. The hub has 2 Mbit/s, which carries about 185 records a second, and the unit writes for 60 s.

| Fault | Records a second | Before | After |
|---|---|---|---|
| None | 250 | 19 | 19 |
| A cut of 5 s | 150 | 86 | 11 |
| A cut of 5 s | 250 | 149 | 26 |
| A cut of 20 s | 150 | 89 | 26 |
| The peers pause for 20 s | 250 | 136 | 42 |
| The peers' disks are full for 20 s | 250 | 147 | 47 |
| Two of five hubs are cut off for 5 s, and a save needs three | 200 | Not saved in 180 s | 15 |

**What stays slow.** If new records nearly fill the uplink, and not quite, pulls and bulk get the rest. Saving then goes on at that rate.
With two of five hubs cut off for 20 s and a unit at 120 records a second, the slowest save took 39 s, and before 58 s.
