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

One limit was widened after the first version, before any new flow control had met it. A unit counted as within its fair share 5 s after the *ideal* had cleared its backlog, though that backlog may take twice
as long by every other limit.

## The baseline

This is 0.4.1's flow control under the final judge and simulator (da38c5ab), with `muster sim waits 1..300`. No run broke a promise. The last column counts the runs with a hangover beyond 1.3 times the ideal and 2 s.

| Family | Runs | Failed | By stall or hangover | `stall` | `hangover` | `accepting` | `first_save` | `fair_share` | Missed the goal |
|---|---|---|---|---|---|---|---|---|---|
| `basic` | 30 | 11 | 7 | 3 | 7 | 9 | 1 | 5 | 10 |
| `cpu` | 30 | 16 | 12 | 5 | 12 | 14 | 0 | 0 | 19 |
| `crowd` | 30 | 27 | 27 | 23 | 22 | 23 | 0 | 1 | 29 |
| `fade` | 30 | 19 | 12 | 3 | 11 | 19 | 0 | 5 | 17 |
| `fork` | 30 | 9 | 6 | 1 | 6 | 7 | 0 | 3 | 16 |
| `liar` | 30 | 1 | 1 | 1 | 1 | 0 | 0 | 0 | 3 |
| `nat` | 30 | 22 | 22 | 21 | 22 | 5 | 0 | 2 | 26 |
| `overload` | 30 | 30 | 25 | 23 | 8 | 30 | 0 | 30 | 30 |
| `power_cut` | 30 | 19 | 17 | 11 | 11 | 15 | 0 | 3 | 29 |
| `sync` | 30 | 2 | 1 | 0 | 1 | 2 | 0 | 0 | 1 |
| **All** | 300 | 156 | 130 | 91 | 101 | 124 | 1 | 49 | 180 |

The review's scenarios, one simulated run each. Times are seconds, with the limit in brackets.

| Scenario | `stall` | `hangover` | `accepting` | Also |
|---|---|---|---|---|
| `thin-downlinks` | 484 (4.5) | Never | 407 (1.0) | `not_saved`; `fair_share` 77 (1.0) |
| `fork-longer` | 53 (4.9) | 110, for an ideal of 33 | 7.8 (1.1) | `first_save` 5.9 (1.4) |
| `slow-answers` | | 103 (5.0) | 104 (10) | `refused_in_partition` |
| `starved-partition` | 25 (5.3) | 46 (5.0) | 52 (1.3) | `refused_in_partition` |
| `downlink-fade` | 13 (5.3) | 26 (7.0) | 17 (1.3) | |
| `downlink-fade-long` | 15 (5.3) | 137 (10) | 16 (1.3) | |
| `moved-to-thin-hub` | 10.5 (6.9) | 91 (9.2) | 15 (1.7) | |
| `behind-nat` | 8.8 (5.1) | 9.2 (5.0) | | Median save 528 ms |
| `overload-uplinks-4x` | 13 (5.3) | 110, for an ideal of 68 | 95 (1.3) | `fair_share` 34 (1.0); goodput 808 of 913 |
| `overload-downlinks-4x` | 34 (5.3) | 117, for an ideal of 92 | 45 (1.3) | `fair_share` 38 (1.0); goodput 690 of 770 |
| `overload-cpu-4x` | 20 (5.3) | 204, for an ideal of 106 | 116 (1.3) | `fair_share` 84 (1.0); goodput 741 of 3,094 |
| `sync-all` | | 35 (5.0) | 9.1 (5.1) | |
| `cold-restart-calm` | 15 (4.9) | 16 (6.0) | 7.6 (1.1) | Real processes took 84 s, on fewer cores |
| `satellite-units`, `rejoin-12` | | | | In time. The stall of the first shows only on real processes |

## What it does not judge

- **The ideal's hubs are warm, and pay only for records.** A cold simulated hub is four times dearer, and with `--cpu-factor` it stays cold for that much longer. No flow control can meet the
  ideal of `overload-cpu-4x`, or of `starved-partition` at its start. Compare builds there, and do not expect a pass. The family `cpu` leaves room for a cold hub.
- The time of proofs and reads, of attachments, and of a hub's own catch-up.
- Every change of the network grants 5 s for a hangover. A link that flaps each second is therefore judged only by the other four waits.
- The round trip is that of the slowest working hub, as in the script, so one satellite hub widens every limit.
- `bottlenecks` are not in the ideal, which makes it too quick where one is full.
