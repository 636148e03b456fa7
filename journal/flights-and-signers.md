# Bundles every 20 ms, and who signs for them

## The problem

At peak an acknowledgment took 274/523 ms, against a floor of 147/162. Records waited 40 to 60 ms for a bundle. Every shorter wait had
[lost on real machines](pacer-on-a-busy-machine.md#races-inside-one-real-run), because each bundle cost a signature and a packet at all 59 peers, of which 20 were of use.

## The design

| Part | Rule | Why |
|---|---|---|
| When a bundle leaves | 20 ms after the last if 6 kB wait; from 14 ms for more, to 35 for less | A bundle costs the same however few records it hastens. A busy unit's batch now sets its own bundle off |
| Who signs | The origin tells each peer. It wants 27 where 20 are needed, divided by the chance that a peer has lost none of its packets in a round trip | A light hub needs few spares. The busiest needs everyone, since most peers have a gap in its logs at any moment |
| Which peers | The quickest by round trip, lag and spare uplink. Those within 10 ms are equal, and each origin draws a fixed lot among equals | Noise must not move the set, since a peer that changes between one hop and two gets bundles out of order. Neighbours by id would fail together |
| A signer that fails | One with no whole receipt for two round trips is not counted, and stays asked | This covers hubs that are dead, paused, lying or in another epoch, with one rule |
| First-hand copies | The head of that same list, as far as the uplink allows. To reach enough for a save, a hub may use 70% of its uplink, not 45% | The old rule went from all 59 straight to 6 at random, and back, from one bundle to the next |
| Sharing packets | A bundle that is 70% due leaves with the receipts of a commit | Acknowledgments and confirmations ride in the same packets |

Nothing that is signed has changed, and every hub signs when a bundle asks again. So a bad choice costs time only. Hubs of 0.3 are not told, and sign as before.
Below 3,000 records a second nobody is excused, and nothing more is sent, so an idle hub's traffic is as it was.

Reports were meant to ride in every flight. They do not: a waiting read now asks for its own, and the periodic ones have become rare.

## What each change gains

Sixty hubs in the timed simulator, with the load and hub links of `peak.json`, `--cpu-factor 0.7`, seconds 6 to 10, one run for each row. To isolate the hubs,
homes are even, units stay at them, and units' links lose nothing. The acknowledgment has 79,000 samples, and report-to-proof 240. Counts are for each hub and second.

| Each row adds to the last | Acknowledgment, ms | Report-to-proof | Packets | Bundles | Runs | Receipts | Wire bytes |
|---|---|---|---|---|---|---|---|
| Before | 225/323 | 229/312 | 14,491 | 1,193 | 7,987 | 1,186 | 1.288 |
| The shorter wait | 187/287 | 200/307 | 16,667 | 2,491 | 11,390 | 2,558 | 1.342 |
| Chosen signers | 191/287 | 203/269 | 15,809 | 2,486 | 11,393 | 1,466 | 1.325 |
| A fixed first-hand set | 190/278 | 205/291 | 15,858 | 2,489 | 11,380 | 1,456 | 1.326 |
| **Bundles leave with receipts** (8c63d58f) | 189/276 | 207/283 | 15,852 | 2,617 | 11,563 | 1,529 | 1.330 |
| 80% of the uplink for one hop: not kept | 189/271 | 206/274 | 15,866 | 2,614 | 11,559 | 1,523 | 1.330 |

The last row gains no more than the noise, and leaves less for bursts. The rows were switches in a private build, so only the kept one has a commit.

With the file's own homes and losses, and with rarer reports and more parity on units' links, which landed meanwhile, the simulator gave 194/300 and 197/293, with 15,323 packets.
Signing for part of a bundle after 10 ms, not 40, then took 3 ms off the median for 5% more receipts. Its p99 was 318, in one run. It is kept, and stays 40 ms on long links.

**Sixty machines gave 230/404 ms** for the whole file at 9693b572, in one run with all the work on CPU as well. The target of 190/290 is missed. The busiest unit had 38% of the slowest saves.

## What it costs elsewhere

Report-to-proof p50/p99, and wire bytes, before and after 8c63d58f. The gates are medians of nine seeds. The draws have 20 hubs at 4,000 records a second, one run each, and
their later figures include the rarer reports and more parity.

| | Before | After |
|---|---|---|
| Gate: peak | 188/304; 1.52 | 186/266; 1.52 |
| Gate: thin links | 819/1,806; 2.24 | 810/1,734; 2.25 |
| Gate: overload | 6,417/19,038; 2.09 | 6,632/19,125; 2.06 |
| Draws 2, 6 and 18 | 164/962; 187/1,034; 184/547 | 161/902; 175/882; 176/553 |

Real CPU was not compared for this change alone. The simulator charges 7% more, mostly for the 45% more runs.

## Relays that stutter

A cut of `crowd.json` with 2,000 units and 16 s had four hubs pausing for half a second, and one killed. At its peak, before the faults, a second's acknowledgments went from about 240/430 to 191/360 ms.
A relay was given up only after two probe timeouts, which is most of such a pause. It now takes one timeout, and a silence that is unusual for that peer. In the transport's own test, what a frozen
relay held arrives within 300 ms, not 450. In the crowd, report-to-proof away from the faulty hubs went from 207/544 to 204/493, and the acknowledgment from 193/692 to 192/630.

## Two gates that were passing by luck

`sole-holder` and `longer-path` failed after this change, but over 27 seeds their medians had already been at or over their bounds.

- **A backlog overfilled every downlink.** It kept 200 ms queued at its own uplink, so a cut took effect late. With 50 ms the worst of 21 seeds fell from about 2,000 ms to 696.
  Growing by 15% (now 12%) a round, not 35%, once it outweighs the live records, took the gate's p99 from 657 to about 400, and its catch-up stayed at 2.8 s.
- **Other hubs then took that delay for their own uplinks',** and one cut a link of 1.25 MB/s to the 117 kB/s that it was sending. A hub that sends under 40% of what its link has carried now
  excuses up to 190 ms. That did nothing for `sole-holder` once the backlog was mended. It took `longer-path` from 1,081 to 988 ms, which is still close to its bound.

- **A backlog's own bursts then held it back.** Its bundles were sized by an uplink that was only guessed, so each of 120 kB made a queue of 190 ms, and cut the rate. Five of nine seeds took 30 s, not 17.
  With bundles of at most 120 ms of the release (59207a6e), wire bytes went from 5.96 to 5.42. The median rose from 167 to 202 ms, since the links are in use.
  That cap was taken out again. Behind a thin uplink it took others' p99 past the 260 ms of `CatchUpTest` in two of seven seeds, as did 250 ms. With 500 ms or no cap, none went past it.
  A large first bundle is what shows a thin uplink in time. So the first is now sized by the uplink, and the rest are at most 200 ms of the release. That gives 5.15 to 5.55 wire bytes over 13 seeds,
  and 176 to 199 ms in `CatchUpTest` over seven. With the first one capped too, that was 170 to 371.
- **A longer path made hubs turn to relays,** whose ways were just as long. The budget for copies now stands for 2 s while most hubs see a delay: the acknowledgment's p99 went from 1,130 to 846 ms.
  A delay that is level, and the same both ways, counts as a longer path after one round, not two.

We did not take each peer's reported downlink queue off the delay. When all uplinks are full, every hub sees a queue on all paths in, so none would slow down.

## Not built

- **Relaying packet by packet.** Relays already forward each chunk on the transport's thread. A chunk takes under a millisecond to arrive at these rates.
- **Smaller acknowledgments for quiet units.** Twenty-one signatures and a path do not fit one packet, however they are packed.
- **Signers in the fault simulator.** Its load is too low for anyone to be excused. The timed simulator and `SignerChoiceTest` cover them.
