# Who sets the pace in an overload

## The problem

When units write more than the links carry, the queue must be in their outboxes. But a hub on a satellite link must not slow the
cluster, and to the others it looks just like a hub that is overloaded. Draws have up to 30% of such hubs.

Figures are from single runs of the timed simulator. "Twice" is four draws at 20 hubs, loaded for 30 s to twice what their thinnest
working downlink carries. The target there is 99% of reads `complete`.

## Which hubs set the pace

| Rule | Twice: reads `complete` | `overload.json`, p99 | 85% load, worst draw, p99 |
|---|---|---|---|
| The slowest 30% of the hubs that still take pushes do not count | 77 to 82% | 28.7 s | 2.7 s |
| The slowest 30% of all hubs (kept) | 85 to 91% | 22.8 s | 1.6 s |
| The slowest 15% | 84 to 90% | 27.6 s | 2.1 s |
| Once over 30% have met their limits, all with at least 55% of that limit count (`aadf092`) | 83 to 91% | 21.7 s | |

The first rule eats the cluster: each hub that is left behind makes the next one slow. The last needed each hub to remember and
publish what it had taken while full. It gained nothing, raised the p50 from about 0.8 s to 4 s, and would have mistaken a noisy
real cluster for an overloaded one, so it went.

**The target is missed, and we know why.** In these draws 40% of the hubs have much the same thin downlink, and the rest have twice as
much. The cut comes about a second late. By then those links drop packets, each loss parks all later records of its log, and a hub
that receives 30 Mbit/s stores 4. It is soon too far behind for pushes, stops counting, and lets the others speed up. Every record
is saved, and no answer is wrong, but those hubs answer `provisional` until they have caught up. We would next make the senders to a
full downlink drop whole bundles in order, and let its hub pull at once.

## Faults in the sharing

- **Light units were exempt below an even share.** With uneven traffic the exempt units were 90% of the rate, so no queue could cut it.
  Seven downlinks stood full for 10 s. The exemption is now half of an even share.
- **Exempting them hub by hub** starved the units of the busiest hub. The share is of the whole cluster.
- **A unit earned credit for its backlog as its batches arrived.** Once its whole window was held, nothing arrived, and it earned nothing.
  On real machines the busiest unit fell behind in a surge and stayed 95 s behind. The simulator never showed it, since there the
  backlog's own rate recovered. Now a unit may send twice as fast as it has lately been writing.
- **The second slowest hub throttled backlogs.** Among 60 real machines two are always in a pause. Only a queue on a link counts at that rank.

## How hard to react

Live records first waited for a queue of 60 ms, at once. On real machines that [kept itself going](one-transport.md#real-machines-disagreed).
They now wait for one of 120 ms that has stood for 350 ms. That also took `overload.json` from a p99 of 21.7 s to 15.7 (at 100 ms and 250 ms).

Backlogs are the other way about. With one hub releasing 4,000 records onto downlinks of 5 Mbit/s, the others' p99 was:

| Queue, how long it must stand, and how fast growth gathers | p99, ms |
|---|---|
| 30 ms, 50 ms, 1.8 | 2,104 |
| 30 ms, 50 ms, 1.4 | 964 |
| 25 ms, at once, 1.3 (kept) | 423 |

Restoring the rate when a queue fell faster than the cut could explain changed nothing, and was not kept.

## A gate that was luck

The small overload gate was set 15% above one run. Seven seeds of that scenario gave a p99 of 13.5 to 21.4 s on the code that passed it,
and 17.3 to 19.8 s after the last two stalls were mended. The mean rose from 17.5 to 18.4 s. The old bound on the p99 broke on three of the first seven,
and not four as `3774a31` says. The gate is now 15% above the later mean, which is 17% looser. The scenario
saves about 70% of what we reckon its links carry, because the rate swings.
