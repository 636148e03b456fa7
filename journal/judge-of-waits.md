# A judge of waits

## The problem

The history checker printed `PASS` for a run whose saves took 580 s. It knew two facts about time: a record must be saved by the end, and accepted within 10 s in a partition.
So two rounds of patches to flow control were steered by single scenarios, read by eye. A review of the stalls showed the way with a script: draw small networks that have
room for their load, give each one fault, and bound the stall and the hangover after it. 0.4.1 failed 25 of its 180 draws. That script knew one fault at second 10, one size of
record, and one formula for the capacity. [The judge](../docs/waits.md) had to work on any scenario, simulated or real, and be no less strict.

It was written apart from the new flow control, and reads only what units saw.

## Decisions

**The ideal is played, and is no formula.** A fluid scheduler is given the run's own records, in ticks of 100 ms. A formula needs to be told when the fault was and how large
the backlog. The played ideal finds its own backlogs, so bursts, surges, several faults and a load that outlasts the run need no rule each. The limits form a tree (unit, hub, group
of hubs), so max-min sharing is two passes of water-filling, and no flow problem.

**Where the ideal puts a unit.** A history does not say which hub a unit used.

| Option | Why not |
|---|---|
| At its best hub | The true optimum. But it asks a unit to leave a hub that has room, for a backlog's sake, and moves are what made the stalls |
| At its home | After a pause of all hubs a unit may rightly be anywhere, and uplinks differ twentyfold |
| At the thinnest in reach | The script's rule. One satellite hub would then excuse every unit that can reach it |
| **At the thinnest that has room, or else the widest** | Chosen. It is the script's rule on the script's networks, and still asks a unit to leave a hub that has faded |

For accepting, a unit is put at the thinnest in reach, with room or not. The first version used the rule above, and so demanded a move within the time to accept, which the promise does not.

**How many hubs must keep up:** `W` or `R`, whichever is more. With `W` alone the ideal would starve the hubs that a proof needs. With all, as in the script, a slow hub would cost more than a dead one.

**Accepting has an ideal of its own,** with no peers and no uplinks. A hub owes its own units their part of three quarters of its downlink and cores. The review's rule, that backlogs may
take half of those, was not used: with six hubs, a downlink that gives half to accepting saves 60% of what it could, and the target for goodput is 90%.

**A start is observed.** A real hub took 8.6 s to listen on a crowded machine, and a simulated one takes 1.7. The first save is timed from listening. For the stall and the hangover the hub
must make up 2 s of its start, since the script gave it none.

**The verdict does not change the exit code** of `sim FILE` or `scenario run`. That still says whether a promise was broken. `sim waits` exits with 1 for either.

**Limits on real CPU** are kept by the runner, which stops a hub by signal whenever it has used its share. A control group would be smoother, but needs root and a mounted hierarchy. With
`"cores": 0.05`, a real hub used 400 ms in 8 s. With `"sync_ms": 300`, the median save went from 105 ms to 1,030, so a save waits for about three syncs. The judge allows four.

## Is it as strict as the script?

The script's own 180 files were played with 0.4.1's flow control, and both judged the same runs.

| Simulator | The script fails | The judge fails, by stall or hangover | By any wait | Failed by the script alone |
|---|---|---|---|---|
| With only its socket mended | 25 | 43 | 73 | 0 |
| [With all its mends](mending-the-simulator.md) | 22 | 46 | 72 | 0 |

The judge also times the fault itself, and the time before it. It counts the backlog that the ideal would have had, and not the run's own, so a run cannot earn time by falling further behind.

Those runs were not proof enough. `PlainBoundsTest` makes up 400 histories, and found one that only the script's bounds failed. A gap that began in a fade had kept the fade's wide limit after it.
Each part of a gap is now judged from where it starts.

## Two limits were widened

**The fair share,** before any new flow control had met it. A unit counted as within its fair share 5 s after the *ideal* had cleared its backlog, though that backlog may take twice
as long by every other limit.

**Cold cores,** after the new flow control had failed them (674f25c5). The ideal took every hub for warm. In draw 75 it asked for 5,400 records a second from a hub with 0.218 of a core that had just started. The trace showed that hub using all of its share for 1,000.
A hub now does a quarter as much until it could have had 16 s of CPU. That passed one more of 0.4.1's 30 draws of that family, and touches no other family. Draw 75 still failed. The ideal's goodput in
`overload-cpu-4x` went from 3,094 to 773, beside the 741 that 0.4.1 does.

## The baseline

This is 0.4.1's flow control under the final simulator (da38c5ab) and the final judge, with `muster sim waits 1..300`. No run broke a promise. The last column counts the runs with a hangover beyond 1.3 times the ideal and 2 s.

| Family | Runs | Failed | By stall or hangover | `stall` | `hangover` | `accepting` | `first_save` | `fair_share` | Missed the goal |
|---|---|---|---|---|---|---|---|---|---|
| `basic` | 30 | 11 | 7 | 3 | 7 | 9 | 1 | 5 | 10 |
| `cpu` | 30 | 15 | 11 | 5 | 11 | 8 | 0 | 0 | 19 |
| `crowd` | 30 | 27 | 27 | 23 | 22 | 23 | 0 | 1 | 29 |
| `fade` | 30 | 19 | 12 | 3 | 11 | 19 | 0 | 5 | 17 |
| `fork` | 30 | 9 | 6 | 1 | 6 | 7 | 0 | 3 | 16 |
| `liar` | 30 | 1 | 1 | 1 | 1 | 0 | 0 | 0 | 3 |
| `nat` | 30 | 22 | 22 | 21 | 22 | 5 | 0 | 2 | 26 |
| `overload` | 30 | 30 | 25 | 23 | 8 | 30 | 0 | 30 | 30 |
| `power_cut` | 30 | 19 | 17 | 11 | 11 | 15 | 0 | 3 | 29 |
| `sync` | 30 | 2 | 1 | 0 | 1 | 2 | 0 | 0 | 1 |
| **All** | 300 | 155 | 129 | 91 | 100 | 118 | 1 | 49 | 180 |

The review's scenarios, one simulated run each. Times are seconds, with the limit in brackets.

| Scenario | `stall` | `hangover` | `accepting` | Also |
|---|---|---|---|---|
| `thin-downlinks` | 484 (4.5) | Never | 407 (1.0) | `not_saved`; `fair_share` 77 (1.0) |
| `fork-longer` | 53 (4.9) | 110, for an ideal of 33 | 7.8 (1.1) | `first_save` 5.9 (1.4) |
| `slow-answers` | | 103 (5.0) | 104 (10) | `refused_in_partition` |
| `starved-partition` | 25 (5.3) | 41, for an ideal of 27 | 8.2 (1.4) | `refused_in_partition` |
| `downlink-fade` | 13 (5.3) | 26 (7.0) | 17 (1.3) | |
| `downlink-fade-long` | 15 (5.3) | 137 (10) | 16 (1.3) | |
| `moved-to-thin-hub` | 10.5 (6.9) | 91 (9.2) | 15 (1.7) | |
| `behind-nat` | 8.8 (5.1) | 9.2 (5.0) | | Median save 528 ms |
| `overload-uplinks-4x` | 13 (5.3) | 110, for an ideal of 68 | 95 (1.3) | `fair_share` 34 (1.0); goodput 808 of 913 |
| `overload-downlinks-4x` | 34 (5.3) | 117, for an ideal of 92 | 45 (1.3) | `fair_share` 38 (1.0); goodput 690 of 770 |
| `overload-cpu-4x` | 20 (5.3) | 204, for an ideal of 155 | 51 (1.3) | `fair_share` 27 (1.0); goodput 741 of 773 |
| `sync-all` | | 35 (5.0) | 9.1 (5.1) | |
| `cold-restart-calm` | 15 (4.9) | 16 (6.0) | 7.6 (1.1) | Judged with warm cores. Real processes took 84 s, on fewer cores |
| `satellite-units`, `rejoin-12` | | | | In time. The stall of the first shows only on real processes |

## The new flow control

Seeds 1 to 100, which were used for tuning, as each part reached main. The first three rows were judged with warm cores.

| Build | Failed | By stall or hangover |
|---|---|---|
| 0.4.1 | 43 | 34 |
| Cursors and the window (8115e372) | 31 | 28 |
| And the pacer (721f6ff2) | 29 | 25 |
| And the unit's rules (3fc8476e) | 27 | 18 |
| And NAT, and the cut of a slow peer (f54eb13e) | 24 | 12 |

The cursors alone ended every failure of `crowd`, and made `overload` worse than 0.4.1, with stalls of 100 s. Those went when units stopped moving during a surge.

**Seeds 100001 to 100300 were kept from all tuning.** Each cell is the runs that failed, and in brackets those that failed by stall or hangover. No run broke a promise. Seeds from 100301 on have never been played.

| Family, 30 runs each | 0.4.1 | b8dfc841 | b6249c49 |
|---|---|---|---|
| `basic` | 11 (6) | 6 (3) | 8 (3) |
| `cpu` | 17 (12) | 15 (14) | 14 (12) |
| `crowd` | 27 (26) | 7 (4) | 6 (4) |
| `fade` | 21 (8) | 11 (5) | 14 (6) |
| `fork` | 12 (6) | 6 (3) | 5 (3) |
| `liar` | 0 (0) | 2 (2) | 0 (0) |
| `nat` | 21 (21) | 5 (3) | 6 (4) |
| `overload` | 30 (23) | 30 (11) | 30 (15) |
| `power_cut` | 22 (21) | 12 (11) | 9 (8) |
| `sync` | 2 (0) | 2 (0) | 2 (0) |
| **All 300** | 163 (123) | 96 (56) | 94 (55) |

**The target, no stall or late recovery in 3,000 draws, is missed,** and 3,000 were not played. Nor were 50 on real processes. By the script's own bounds and files, failures fell from 22 of 180 to 1, both at b8dfc841 and at b6249c49. The judge fails 49 of those 180 runs of b6249c49, and 19 by stall or hangover. The script's bounds look only at the time after the fault.

The review's scenarios at b8dfc841, one run each:

| Scenario | Too long | Also |
|---|---|---|
| `fork-longer`, `moved-to-thin-hub`, `behind-nat`, `satellite-units`, `rejoin-12` | Nothing | The median save behind NAT is 204 ms |
| `thin-downlinks` | `fair_share` 1.3 (1.0) | All saved. Goodput 19 of 29 |
| `slow-answers` | `accepting` 21 (10) | No violation |
| `starved-partition` | `stall` 20 (5.3), `accepting` 6.8 (1.7), `fair_share` 38 (1.0) | No violation |
| `downlink-fade`; `downlink-fade-long` | `accepting` 6.4 (2.5); `accepting` 7.2 (1.3) and `stall` 6.7 (5.3), in the fade | Normal again after 5.8; 4.4 |
| `overload-uplinks-4x` | `accepting` 1.6 (1.3), `fair_share` 2.0 (1.0) | Goodput 827 of 913 |
| `overload-downlinks-4x` | `fair_share` 15 (1.0) | **Goodput 385, where 0.4.1 had 690** |
| `overload-cpu-4x` | `stall` 68 (5.3), `hangover` 20 (5.0) from the cold start, `accepting` 22 (1.3), `fair_share` 27 (1.0) | **Goodput 415, where 0.4.1 had 741** |
| `sync-all` | `hangover` 14 (5.0), `accepting` 8.1 (5.1) | |
| `cold-restart-calm` | `stall` 8.4 (4.9), `hangover` 12.7 (11.8), `accepting` 2.7 (1.1), `fair_share` 1.6 (1.0) | |

### The peak on real processes

`muster scenario run scenarios/one-machine-peak.json`, on a virtual machine of 32 cores that ran nothing else. The builds took turns. Pairs are p50 / p99 in ms, and no run had a violation.

| Build | Report-to-proof | Acknowledgment | CPU for a record, µs | Hubs' cores busy | The host took |
|---|---|---|---|---|---|
| 0.4.1 | 2,393 / never | 2,140 / 39,521 | 54.4 | 96% | 4% |
| b8dfc841 | 1,129 / 8,305 | 855 / 8,204 | 54.8 | 97% | 3% |
| 0.4.1 | 805 / 9,987 | 568 / 6,651 | 52.2 | 90% | 0% |
| b8dfc841 | 821 / 4,286 | 610 / 1,984 | 54.5 | 96% | 2% |
| 0.4.1 | 1,233 / 17,653 | 848 / 17,327 | 55.0 | 97% | 1% |
| b8dfc841 | 960 / 11,474 | 676 / 9,885 | 53.1 | 92% | 1% |

The ranges overlap, so this shows no slowdown and no gain. The first, second and fifth runs said `TOO LOADED`. The slowest records are the busiest units' in both builds. In 0.4.1 they wait to be accepted, and now they wait after that.
The judge failed all three new runs, with a stall of 4.8 to 6.6 s from the first second.

## The gate

`WaitGateTest` plays eleven draws, and took two minutes of one busy core. Eight pass, and were picked for their margin. Three are [expected to fail](bugs/waits-that-are-still-too-long.md). It has no fork, since the one that was tried passed only three seeds of four.
Each draw is played on new seeds until passes lead by two or trail by four. Where nine runs in ten pass, that fails less than one time in a thousand.

**It was meant to replace `LatencyGateTest`, and does not.** One version kept that test's bounds, and decided each by a vote that ended at a lead of four. That vote is in 3d1b4a9b. A review found it weaker: it passes a bound that only 40% of seeds meet
19% of the time, where the median of 81 passes it 3% of the time, and it looks for violations in far fewer runs. One seed's p99 varies by about a quarter. So a test that catches a few percent, and never fails by chance, needs about
a thousand runs, or a product with room under its bounds.

## What it does not judge

- **The ideal's hubs pay only for records.** A hub with 0.02 of a core may be unable to do even its inventories. Some draws of `cpu` have that, with units that can reach no other hub, and may be beyond any flow control. That is not worked out.
- **The ideal moves a unit from a hub that has faded,** while the new rule keeps a unit wherever its records are still being saved. Some draws of `fade` and `nat` are slow for the whole fade, probably for that reason.
- The first records after a hub loses its room get no extra time to be accepted. That is stricter than the promise, which is for a hub with room.
- The time of proofs and reads, of attachments, and of a hub's own catch-up.
- Every change of the network grants 5 s for a hangover. A link that flaps each second is therefore judged only by the other four waits.
- The round trip is that of the slowest working hub, as in the script, so one satellite hub widens every limit.
- `bottlenecks` are not in the ideal, which makes it too quick where one is full.
