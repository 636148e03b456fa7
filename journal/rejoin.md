# Catching up without a storm

## The problem

A hub that returns after six hours lacks 10 million records, about 7.4 GB. It should fill its own
300 Mbit/s link and take little from anyone else. Nobody tells a hub how large any link is.

We measure strictly. The missing bytes are payloads alone, and the link's minimum is their time at the
link's whole rate. The hub's time includes both of its starts and the 3 s without power.

## What we chose

- **One mechanism for repair and rejoin.** A hub pulls whatever aged inventories list and it lacks. A
  snapshot transfer would be a second path, run rarely, with its own state to resume. Pulls keep no state
  on disk: after a power cut the replica itself says where to go on.
- **Disjoint ranges of one log from many peers.** The busiest unit has 6.5% of the records, about 480 MB.
  By our estimate, at one 512 KiB pull for each answer, that log alone would outlast the link's minimum.
  So ranges ahead of a gap are fetched at once, and parked until it closes. Logs are drawn in proportion to
  what they lack. Taking the furthest behind first put every pull on one log, where by our arithmetic one
  answer 2 s late would overflow the 64 MiB of parking.
- **Queues as the signal, at both ends.** Echoes carry timings, which give each link's one-way delay above
  its least. A queue on our own link delays every peer, and loss delays only some, so we take the lower
  quartile. The receiver shrinks its window on a downlink queue, and a donor its rate on an uplink queue.
  A fixed limit for donors would be too high on 5 Mbit/s and too low on a gigabit.
- **No pushes to a hub far behind.** It dropped them and pulled them later: 4% of its link at 1,500 records
  a second, and nearly half at peak. Keeping them would take 300 MB or a second store. Senders work out who
  is far behind from inventories, against the median peer, so there is no new message, and a hub that is
  ahead of everyone cuts nobody off.

| 10 million records, a power cut part-way | Time | Against the minimum | Bytes |
|---|---|---|---|
| 54 machines, at first | 272 s | about 1.36 | not measured |
| 60 machines: no pushes, the draw of logs, a window that sheds only what is queued (c0b7595) | 246 s | 1.247 | 1.106 |

The link then carried about 285 Mbit/s while the hub pulled. Each start lost 6 to 7 s to the JVM, 118
handshakes and the window's growth. The three changes were not measured apart.

## The harm to the others was in their proofs

In that run the others' p99 was 760 ms during the catch-up and 556 ms after it. We expected donors' uplinks,
or the units of the returning hub. It was neither: acknowledgments did not move (403 against 396 ms), and
leaving those units out changed the p99 by 1 ms. But every proof had grown from 210 to 628 kB. A hub far
behind lists only what everyone holds, so it is always a valid witness, and each of its 900 entries needs a
long prefix proof of its own.

Putting it last in line (537f72b) was not enough: on 8 hubs proofs still grew from 340 to 520 kB. A fresh
proof is made at the first moment that it can be, and at that moment the straggler is needed. Counting its
inventories 100 ms late (7888008) changed nothing at peak, probably because the other witnesses take longer
than that to be covered. They now count a second late, which we have not yet measured: our two tries ran on a
machine with a load of 270, where hubs got under half a core, and both failed to save everything in time.
Leaving the straggler out altogether would stop proofs when it is one of the last `R`.

## Records that one hub alone holds

A hub returned to 49 others with 300,000 records of its own. They spread at about 500 a second, and later
1,700, while it sent up to 295 Mbit/s. All 49 stood at the same place in the same few logs, so each asked it
for the same range, and none ever got ahead to help. One unit's records were still unsaved at the end. In the
last 40 s, with withholders and deaths added, almost no read anywhere was `complete`. **That run failed.**

| Tried | Result |
|---|---|
| The donor serves first what it has not served yet (f621325) | The run above. Its queue had moved into the sockets, where there was nothing left to order. |
| The donor gives each range to three hubs, and declines the rest (c0b7595) | 14 emulated hubs: still failed. Pulls that their askers had given up on waited 32 deep, and were answered up to 20 s late. |
| The same, with short queues, and patience for a donor that is slow but working (537f72b) | 20 emulated hubs: 150,000 records saved about 16 s after the return, with every read `complete`. |

We thought of fixed seats for three peers on each log, as in BitTorrent. Three thin hubs would then set
everyone's pace, so we count copies of a range instead. Declining made honest hubs look like withholders to
the sampling audit, until single records were exempted.

## Eighteen at once

On 50 machines, 18 hubs each fetched 5.3 million records from the other 32. It took them 154 to 204 s, 1.54
to 2.03 times the minimum. Donors had two cores, and used 1.6 to 1.7 of them, the virtual network's share
included. The others' median rose from 585 ms to 2 s. The run showed three faults:

- The donors' limit watched only the link. It now yields to the event loop's lag too, but never below
  1 MB/s, since at peak live traffic alone could keep a donor busy for good.
- Units whose three hubs were all catching up were refused for up to 104 s. As we read the code, each visit
  left a run beyond the gap, and four such runs barred the unit until the gap closed. Only those of the last
  10 s count now.
- Five samples called a saved stripe `unavailable` after mere timeouts, so **that run failed** too. They say
  `at_risk` now.

We have not repeated it on real machines.

## What came next

[Giving way](giving-way.md) has the second round on harm to others: pushing what one hub alone holds, the
donors' limit on a shared queue, and a storm at peak. [Catch-up speed](catch-up-speed.md) has the second
round with no link cap, in which the index does pause.

## With no link cap

Two million records, three donors, four cores, on a busy shared machine; one run each.

| Change | Seconds |
|---|---|
| At first (profiled, with no start-up archive) | 10.4 |
| Bulk lanes on a loop of their own; a cheap generator; near donors ramp faster and take six pulls (daa3815) | 8.6 to 9.3 |
| The lab's power-cut disk left out after the last cut (4b4efa3); the machine was quieter too | 5.6 |
| Tried, not kept: the index at low priority while it is behind | 5.1 |
| Tried, not kept: the index paused | 4.75 |

TLS had been a third of the node's loop, and drawing logs from `SecureRandom` 8%; the first two rows' loop took
6.2 and 3.0 s. Of the 17 core-seconds left, the compilers take 4.6. Pausing the index would win the benchmark,
and make a dispatcher wait for queries afterwards. Low priority would starve it at peak.

## Other mistakes

The window grew only while half of it was in use, and each pull was a 24th of it, with three for each
peer. With four peers or fewer it could never be half full, so five hubs caught up at 1,500 records a
second. Sizing pulls by the number of peers still missed the case of one donor among 59. They now follow the
number of peers that are being asked.

A hub that caught up at peak stayed 1 to 2 s behind for another ten seconds. We blamed its 16 MB of
room for parking pushes, under a second's worth. With 32 MB its catch-up took 24.5 s and not 30.4, in one run
each, but that tail was still there. The next suspect is the extra wait that needless pulls add, which fades
over about as long.
