# A pacer that recovers in a few round trips

## The problem

The review of stalls faded every hub's downlink to 150 kbit/s for a few seconds. Hubs cut their rates to about 10 kB/s, and were late for up to 143 s afterwards. The traces showed four faults.

- The rate regrew from 1.5% a round, and its step by 35% a round. It took 13 rounds to reach slow start.
- A round waited for five samples. At 3 kB/s that is 2.5 s, so those rounds took half a minute.
- A path with a round trip of 3 s started at 1.25 kB/s.
- A hub that had lost every link went back to 4 MB/s. A new least round trip could also set the first guess again, long after a cut.

Unless said, figures are from the timed simulator, with the flow control of 0.4.1. Draws are those of the review, cut to 70 s.

## What was chosen

`UplinkRate` has three states with known names: probe, drain and undo. `UplinkRound` does the measuring. The idea is to make a wrong cut cheap, and not to avoid it.

| Mean seconds until saves were prompt again | 0.4.1 | The step doubles each round | And short rounds, a packet at least, a smaller first step |
|---|---|---|---|
| 12 fades of all downlinks | 21.2 | 13.9 | 8.5 |
| 8 fades of some uplinks | 2.6 | 1.0 | 0.9 |
| 4 pauses | 19.7 | 12.9 | 12.0 |
| 8 partitions | 3.2 | 2.8 | 3.7 |
| `downlink-fade`; `downlink-fade-long`; `moved-to-thin-hub` | 15; 143; 49 | | 8; 43; 2 |

The last column is of a build shortly before the one that landed. In it the small peak had 183/222 ms against 182/226, with 1.51 wire bytes in both (five seeds). Thin links had 785/1,815 against 802/2,056 (15 seeds).

`FadeTest` floods a link of 500 kB/s, and counts the seconds of it that go unused after a fade. Each row changes one thing, in an early build.

| | Own uplink at 4 kB/s for 20 s | Peers' downlinks at 4 kB/s; 80 ms | The same, 240 ms |
|---|---|---|---|
| 0.4.1 | 13.8 | 15.2 | 11.2 |
| New | 4.8 | 4.3 | 7.2 |
| Without rounds that end at once if they show no queue | 12.8 | 11.9 | 15.2 |
| Without the least step of one packet | 5.5 | 5.1 | 9.8 |

So at the lowest rates nearly all of the gain is from short rounds. What is left is mostly the first second or two, in which one packet takes half a second.

## Rules that were switched off in turn

| Rule | Without it | Kept |
|---|---|---|
| Step back when a short queue rises | Queues of 178 and 193 ms, where 120 and 150 are allowed | Yes |
| One burst does not widen the link | Thin hubs relayed 3.1 MB, where 2.4 is allowed | Yes |
| Undo the cut of an app-limited node | 9.3 s unused and not 1.8, on a path of 600 ms | Yes |
| Faster growth after a cut that was disproved | No test changed | No |
| A delay that is level both ways is distance at once | No test of the transport changed, but see below | Yes |
| Take back a step that went unused; slow the step while it is | No test changed | No |
| Three rules for pauses and idle senders | One rule for app-limited senders passes the same tests | No |

## Rivals that lost

**Not blaming the uplink for a queue that the peer reports on its downlink.** This was the obvious cure. But the delay from hub *i* to hub *j* is *u(i) + d(j)*, and no measure can say which side holds what all paths share. Leaving out such paths was also worse where it is right, since nothing else slows a sender for a thin downlink.

| | Records of 1 MB behind 1 Mbit/s: wire bytes | Downlinks of 0.3 Mbit/s: wire bytes | Four fades: seconds late |
|---|---|---|---|
| Cut for any shared queue (kept) | 2.3 | 2.3 | 8.1 |
| Not if the peer reports twice our own downlink's queue | 3.0 | 9.4 | 14.2 |
| Not if it reports any | 3.5 | 11.0 | 10.9 |
| A round waits for a second path | 2.4 | 5.3 | 9.9 |

**A rate from deliveries alone,** as in BBR, [had lost before](pacer-on-a-busy-machine.md#the-two-races-that-were-owed), and was not built again.

**Doubling in a hub's slow start.** It made no clear difference. A hub's overshoot delays the others' receipts, so it keeps 60%. Units double.

## What went wrong on the way

- **What was sent counted as proved.** Bursts of 500 kB/s into a link of 100 left the least delay at zero, so the sender seemed app-limited for ever, and every cut was undone. Only deliveries count now, and any cut clears them.
- **One packet's time on the link passed for a queue.** It is 39 ms at 300 kbit/s, and the rate fell to half the link.
- **A link with a buffer of 10 ms never showed a queue,** and the faster step reached five times its size before the loss had lasted long enough. Unusual loss just after a step now takes that step back.
- **A downlink measured by one path** took a thin spare route for the hub's own link. It takes two paths now, where it took three.
- **A longer path passed for a queue, and that landed.** The rule for app-limited nodes let a delay of 110 ms stand, and the rule for a delay that is level both ways had been deleted on the word of the transport's tests alone. The `longer-path` gate went from a p99 of 768 ms to 1,787. Taking an app-limited node's level delay for distance gave 940, and the other rule 653. Two seeds of seven still have over 1.3 s.
- **The old flow control relied on false cuts.** With a truer rate it admitted more beyond a hole, and stalled more often behind thin downlinks. So this landed after its replacement.

## What is left

While the downlinks of all its peers are full, a hub's rate follows those. Its answers to units share that rate, so they wait although its uplink is idle.

`satellite-units.json` was played once on real processes, on four shared cores that were too loaded, with the new flow control and the unit's new rules too. Every record was saved, the longest stall was 4.6 s, and no unit fell to 1 kB/s. The busiest still waited up to 17 s to be accepted while its load rose, and we did not trace that. `satellite-whole.json` was not played.
