# What pulling costs, and the way back to pushes

Figures are from single runs of the timed simulator unless they say otherwise.

## The problem, and how we knew

In `two-provinces.json` on sixty machines, twelve hubs were 340,000 records behind after a partition. The four that we traced made up most of that in 15 to 20 s. Then they stayed 30,000 to 100,000 behind, most of them until the load fell.
Pushes resumed only within a second's records, which was about 19,000.

A hub that pulled spent 0.3 to 0.45 of a core on the heads of answers, as much as a hub that took pushes spent on all of its heads. It asked for whatever was new, so the nearer it came, the shorter its runs were.
And answers get only what live records leave of the donors' uplinks, so a hub that pulls is a second or two behind however idle it is.

## Each log once in a period

`Sweep` holds a log back once all of it has been asked for, until a hand that goes round the logs passes. The period is 1 s, and up to 3.5 s while events wait for the processor. Logs that a save awaits are exempt, and so is a hub that takes pushes.

Ten hubs take 3,000 records a second from 1,500 units. One with ample CPU is kept pulling by a switch that was not kept.

| | Heads a second | Cores | Received, MB/s | Records behind |
|---|---|---|---|---|
| A hub that takes pushes | 2,230 | 0.33 | 1.80 | 0 |
| Pulling, before | 2,192 | 0.30 | 1.70 | 460 |
| **With the sweep** | 1,128 | 0.27 | 1.60 | 2,000 |
| Also skipping a donor that has under half of what a log lacks | 1,133 | 0.27 | 1.58 | 1,840 |
| Also asking thin donors a second later | 1,123 | 0.27 | 1.59 | 1,830 |

The last two rules gained nothing there, and together slowed a catch-up in which uplinks were short. They were dropped. The longer period of a late hub was not measured by itself.

**The cost** is that a hub which pulls is half a period staler, and its fresh reads wait that much longer.

## Coming back

Pushes now resume within 2.5 s of records, and 40,000 at most. Three thin hubs of twelve were cut off for 12 s at 6,000 records a second, with the wide uplinks full.

| Seconds for which each then pulled | |
|---|---|
| Within 1 s (before) | 18, 16, 15 |
| Within 2 s, by itself | 14, 13, 7 |
| Within 1 s, with the sweep and the two dropped rules | 18, 20, 13 |
| Within 2.5 s, with the sweep (kept) | 14, 15, 7 |

The third hub had stayed a second behind for 8 s. The last of a gap closes sooner with pushes, since new records then no longer need what the uplinks have left over.

A wider margin lets a hub return that cannot bear pushes. We looked for a lag that tells those apart, and found none: real hubs that should have returned lagged by 50 to 140 ms, and simulated ones that should not by 20 to 50.
So the hub tries. If it stops pushes again within 16 s, it pulls for 4 s, then 8, then 16.

`rejoin-12.json` took 1.85 times its least time and 1.11 times its bytes, and now 1.86 and 1.10. `rejoin.json` itself was not played.

## Wrong guess

That donors paid for hubs that pull, by checking heads on their loops. A profile showed under half a percent of a donor's CPU.

## What stands in the way

A hub with two thirds of the CPU that pushes need does better by pulling: it lagged by 20 to 60 ms and was 2,000 records behind, against 700 to 900 ms and 3,000. But it stops pushes only at a lag of over a second, which spares cold hubs.
So it spends much of its time in the worse state.

On sixty machines, seven hubs of `two-provinces.json` still pulled for good before the sweep, since their readers and reads filled their machines. Heads were 0.13 of a core on one of them, so the sweep alone will not bring those back.
