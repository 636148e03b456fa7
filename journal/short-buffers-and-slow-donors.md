# Catching up behind a short buffer, and past slow donors

## The problem

On sixty machines a returning hub [fetched 2.5 times what it lacked](bugs/pulled-runs-dropped-for-want-of-room.md). The simulator had never shown that. Figures are from it unless they say otherwise, and from one run each.

## Why the simulator missed it

It takes a buffer of 50 ms, and either many donors or a slow one. A hub asks each donor for 3 MB at most, so seven donors cannot be sent much more than a 300 Mbit/s link holds.
These runs are before any fix. In all of them some donors pause for 2 or 3 s.

| Hubs; logs; buffer | Times the least time; the missing bytes | Most that waited beyond gaps; dropped, MB |
|---|---|---|
| 8; 900; 250 ms | 1.74; 1.11. The hub's cores were the limit | |
| 60; 200; 250 ms | 1.19; 1.05 | |
| 60; 200; 50 ms | 1.30; 1.08 | 36; 0 |
| 60; 900; 50 ms | 1.31; 1.13 | |
| 20; 20; 250 ms | 1.20; 1.07 | |
| 20; 20; 50 ms | 1.28; 1.12 | 63; 32 |
| 60; 20; 50 ms | **1.84; 1.69** | 63; 497 |

The whole of `peak.json` was not simulated. There the new records make the catch-up last longer, and the busiest logs have most of what is missing.

## What each change gained

Forty hubs, 20 logs and 430 MB, with four donors paused for 3 s. About 3.9 s of each time is the hub's start.

| | Buffer | Seconds | Times the bytes | Packets dropped by the link |
|---|---|---|---|---|
| Before | 50 ms | 19.2 | 1.38 | 89,000 |
| Asking only for what has room | 50 | 17.8 | 1.08 | 97,000 |
| And the awaited bytes count as a queue, less 25 ms | 50 | 15.9 | 1.08 | 58,000 |
| The same, with nothing taken off | 50 | 15.5 | 1.05 | 38,000 |
| The same, only after a second with no deep queue (kept) | 50 | 16.8 | 1.04 | 72,000 |
| Before; with both | 250 | 15.4; 15.4 | 1.05; 1.06 | 190; 0 |
| Before; with both | 15 | 16.5; 17.5 | 1.12; 1.08 | 121,000; 130,000 |

The rule for the queue first applied to any link with a queue. On a satellite link, answers come in bursts, so it cut a window that was right: 1.55 times the least time at the median of three seeds, against 1.52.
A buffer under 25 ms shows no queue at all, and still overflows. That costs its donors resends, and the hub little.

## Slow donors

With the room kept, a hub whose gaps stay open asks for little, and its link stands idle. `PullTimeout` waited up to 15 s for an answer that was arriving. It left a slow donor sooner only for one that was idle
and four times as fast as the whole link had lately been, which on a wide link none is. Now it also gives up a late answer once the link has carried 16 MB meanwhile, if another donor has the records. A thin link never does that in time.

| Seconds; times the bytes | Before | With the room | And leaving slow donors |
|---|---|---|---|
| `slow-donors.json`: 300 Mbit/s, and two of seven donors fall to 2 | 52; 4.53 | 24.8; 1.06 | 13.4; 1.04 |
| 1 Gbit/s, and they fall to 4 | 15.6; 2.60 | 16.1; 1.07 | 8.8; 1.07 |
| 1 Gbit/s, and they pause for 3 s | 10.0; 1.44 | 9.7; 1.07 | 8.8; 1.08 |
| The forty hubs above | 19.2; 1.38 | 16.8; 1.04 | 15.7; 1.04 |
| Six real processes on four cores, 200 Mbit/s; two of five donors fall to 2 | 45.9, 49.1, 59.8; 2.5 to 3.1 | | 23.8, 26.2, 26.7; 1.19, 1.7, 1.19 |

The real runs took turns. The one with 1.7 counted only 20,467 of the 30,316 records as missing, and its trace was not kept. Two of the new build's three were late by the judge. In the one that we read, that was accepting in second 2, before any pull, on full cores.

## On sixty machines

One run of `peak.json` on fb326e16: **42.3 s, 1.59 times the least time and 1.18 times the bytes.** 2c1e6b0a had 152 s, 2.7 and 2.5, and 8a1e279f 27 s, 1.3 and 1.16, each on other machines. The target of 1.3 and 1.15 is missed.

Little is wasted now, but the link was not kept full. The hub's threads waited 2 to 3.5 s a second for its cores. Its loop lagged by up to 800 ms in seconds 198 to 210, and each lag cuts the window.
The window then doubles again, and overflows the link about every five seconds. Its loop took 300 to 850 ms a second, where that of 8a1e279f took 270. No profile covers those seconds.

- **We guessed at planning,** which looks at a log that has no room once for each donor. With forty simulated hubs, 900 logs and a quarter of the room, planning took 12 to 50 ms a second once warm, and 9 to 24 with such logs skipped. That was not kept.
  The catch-up took 11.7 s with that room and 11.9 with all of it, so asking only for what a log can take at once costs nothing where there are many logs.
- **Not tried.** After a cut for lag, the window could stop doubling at the size that last filled the link. And a pause of the hub can pass for a deep buffer, which switches the rule for short ones off for 10 s.

`rejoin.json` was not played, for real or simulated.

## Two tests that were lotteries

Later changes of timing turned two cases of `CatchUpTest` red. Each cell has the geometric mean, the median, and how many seeds are over the bound.

| | 69fe53b3 | 892769c6 | With the mend |
|---|---|---|---|
| `thin-holder`, others' p99 in ms. The bound is 260, of 64 seeds | 239; 198; 21 | 245; 225; 25 | |
| `satellite`, times the least time. The bound is 1.55, of 32 seeds | 1.553; 1.540; 15 | 1.586; 1.575; 21 | 1.564; 1.551; 16 |

The first did not move by more than its error of 5%. It played one seed, and its p99 is the slowest of about a hundred reads.

The second did move, through the rule for short buffers. A long path needs more than a second to show a deep queue, so the rule cut a window that was still growing. It now waits eight round trips too, counted from the first pull.
Spreading a long path's pulls over the round trip gained nothing: 1.59 with it and without, over twelve seeds.

Both cases now take a `SeedVote` on the same bounds, and all their other checks hold in every seed that is played. The vote fails 892769c6 on `satellite`. But it passes on a lead of two and fails on one of four, so it is kinder than a median.
A second reader accepted it for `thin-holder` only. The satellite keeps its median of three too, which is [expected to fail](bugs/satellite-catch-up-leaves-link-idle.md).
**The satellite's bound is at its true median,** as it was on 69fe53b3, so a change of timing can still fail it by chance. The cure is a fuller link: its queue swings between 0 and 250 ms in each round.
