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
