# When thousands of units return at once

## The problem

In `crowd-small.json` every one of the slowest 1% of acknowledgments fell in the five seconds after 5,000 units came back. The median of all units was over
2 s then. A hub took a batch for a backlog only if more records waited behind it. A quiet unit's whole backlog fits one batch, so nearly all passed as
live records. Thin hubs had 7 s of queue, and then the limit on live records held back the busiest units, which had never left.

The backlogs are about 17 MB for each of 20 hubs. The uplinks add up to 150 MB/s, of which live records use 30, so the floor is about 3 s with full links. The target allows 10.

## What each step gave

Single runs of the timed simulator, on `crowd-small.json` cut to the return. "Others" are the units that stayed, in the 10 s after it. Their usual
acknowledgment is 171/233 ms. Changes to other parts fell between some rows.

| Step | Others' acknowledgment, p50/p99 | 99% of backlogs saved | Hellos in the first 4 s |
|---|---|---|---|
| Before | 569/5,185 | 6.3 s | 24,700 |
| A hello with a rate of 0 marks what came before it as a backlog | 248/3,704 | 6.5 s | 22,700 |
| Backlogs start at the cluster's usual rate, and grow 5% a round while other hubs have some too | 198/598 | 8.7 s | 14,300 |
| No quotes are asked during a backlog, and a quiet unit's allowance of live records cannot pass a whole batch | 198/557 | 8.3 s | 6,900 |
| The first round is no longer made a whole one | 196/608 | 8.0 s | |

**The target of 1.5 times the usual p99 is missed:** it is 2.6 times for acknowledgments, and 1.3 to 1.7 for proofs. Before the return, hubs with 2.5 MB/s uplinks
took them for 6 to 10, since they had never been full. We expect that relaying through those is what is left. We did not trace the last runs.

The hello was used because a hub of 0.3 reads no new field. A record's own time was no use, since apps set it.

## Thin links

`thin-links.json`, cut to the return of 100 units with 34 records each. A round there takes 800 ms.

| Backlogs grow by | Others' acknowledgment p99 | 99% of backlogs saved |
|---|---|---|
| 70% a round | 7,683 | 11.5 s |
| 5% a round, while whole batches still passed as live | 6,964 | 13.7 s |
| 5% a round | 1,582 | 19.0 s |
| **20% a second** | 2,563 | 12.3 s |

Returning units' new records wait behind their backlogs and make 12% of all, so a drain of 19 s would set the whole run's p99. Before these changes the whole file gave
861/4,035 ms. A hub also lets its first 15 kB of one-batch backlogs go at once, since a few cannot make a queue. Its gain was within the noise of 15 seeds.

## Overload

Once units [asked other hubs](unit-failover.md#whose-word-a-unit-waits-on), the small overload scenario got worse, and its gate failed. Medians of 9 to 21 seeds:

| Step | Report-to-proof | Wire bytes |
|---|---|---|
| Units ask other hubs | 6,417/19,038 | 2.09 |
| A hub tells a newcomer that it would be held too | 5,482/17,173 | 1.88 |
| No move by choice goes to such a hub | 3,101/14,225 | 1.63 |

We had blamed the moves of late units. A trace counted 16 of those, and 94 made by choice, for quotes that swung with the queues. The last row also has the change that lets fresh reads ask for reports.

## What a silent unit costs

Each 25 ms the hub walked every session five times. It now walks only those with something under way. Each batch also sorted every hub's room, at 0.65 µs for each record of the cluster,
which is now one comparison while all disks have plenty. We did not time either again.

## On real processes

Five hubs shared six cores, and 4,000 of 5,000 units came back with 60,000 records. Those that had stayed waited 12 s at the median, and the simulator gave 95 ms.

**Those seconds were the load generator's.** On its two cores, one thread ran all 5,000 units, and made the key for each of their handshakes. The kernel's drops came while that thread was behind. With six cores for the
same generator the median was 0.3 s. It now makes those keys on other threads, which is no gain of Muster's. On two cores it still cannot play this file: the p99 is 10 to 14 s with or without the change below.

What was left was the hub's. It took 800 handshakes as fast as it could, each about 2 ms of code that is still cold, and then all their backlogs. Its loop lagged by 100 to 200 ms.
It now begins a unit's handshake 2 ms after the last, and 1 ms later for each of its lag, up to 10. Hubs' handshakes and those under way do not wait.

These ran in turn on a quiet AMD EPYC, with the file cut to 52 s and four cores for the generator, which the kernel still dropped 9,000 datagrams for. The usual p99 was 130 ms.

| | As fast as it can | Spaced |
|---|---|---|
| Others' acknowledgment, p50/p99 ms | 1,513/4,760, 243/1,834, 257/2,416 | 240/906, 189/408, 187/551 |
| Their report-to-proof | 1,224/3,585, 137/510, 149/1,972 | 215/482, 176/314, 179/399 |
| 99% of backlogs saved, s | 9.8, 7.0, 7.2 | 13.1, 12.4, 11.6 |

**The target of 1.5 times is still missed,** at 3 to 7 times, and backlogs take 4 s longer. With six cores for the generator, one run gave 151/321. In the simulator the p99 goes from 322 to 139 ms, where the usual one is 107.

| Other option | Verdict |
|---|---|
| Backlogs give way to a lag of 12 ms, as they do to a link's queue (57051b4f) | Lost. In one run each, others' p99 was 364 ms with it and 321 without, and backlogs took 18 s for 10. Hubs that busy lag by so much anyway |
| The oldest handshake first | No better in the simulator: 118 ms for 119 |
| A low priority for handshakes | Not built. On full cores it would get a thirtieth of one, and units that return with their hub would wait for it |
| X25519 from a native library | Not built. It is a third of the handshake thread's time, and Corretto has none |

## Left

- A silent unit's heartbeat costs every hub a signature check on its loop each 30 s. For 10,000 that is about 1.5% of a core, by arithmetic.
- The roster goes to units as control traffic, ahead of live records. With 15,000 units it is 680 kB. If thousands lacked most of it at once, others would wait.
- The gate's small thin-links scenario misses its bound of 2,140 ms on the acknowledgment's p99: 2,154 on its nine seeds, and about 2,450 over 25. Much of that tail is the first four seconds.
  Hubs with 100 kB/s uplinks begin by guessing 620, overflow, and quote as if they were wide. More patience in units, and returning to the last hub used, gained nothing over 25 seeds.
