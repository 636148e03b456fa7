# One window for catching up

## The problem

Four things limited the bytes of one catch-up. `PullWindow` aimed at a queue of 25 or 130 ms, and `BulkWindow` at 80 ms, on the same downlink. `CongestionWindow` and `PullQueue` stood beside them. The timeout had two estimates of an answer's time, and a clock of its own.

Each rule was switched off in the timed simulator, mostly in pairs. Cells are multiples of the link's least time. The small cases are those of `CatchUpTest`, as medians of two or three seeds, and one seed moves by 0.1. The tests are eleven catch-ups of `DamagedLinksTest`.

| Off | Small satellite | Thin downlink: time; bytes | Tests that fail |
|---|---|---|---|
| Nothing | 1.51 | 2.02; 1.78 | |
| `BulkWindow` | 1.52 | 2.02; 1.78 | |
| That, and the longer queue on long paths | 1.55 | 2.02; 1.78 | |
| Counting unfinished answers; the limit for a booked donor | 1.48 | 2.02; 1.78 | |
| Taking over from pushes; giving way to them | 1.38 | 1.95; 1.76 | |
| Fitting a thin link; learning from late answers; shrinking when a link ends | 1.51 | 2.11; 1.96 | The flapping link |
| Shrinking for slow answers; few and small first pulls | 1.41 | 2.00; 1.90 | A donor behind a thin path |
| Waiting one's turn; each donor's own time | 1.51 | 2.05; 1.84 | |
| Both rules for leaving a slow donor | 1.51 | 2.02; 1.78 | Two such donors. Either rule alone is enough |
| Doubling the timeout; the clock that stops while cut off | 1.51 | 1.99; 1.82 | |

**The small cases misled.** By them, ten rules could go at once. The whole of `satellite-catch-up.json` missed half of those, in one run each:

| Off | Time | Bytes |
|---|---|---|
| Nothing | 1.31 | 1.11 |
| Each donor's own time, the stopping clock, late answers, one rule for slow donors, giving way | 1.31 | 1.11 |
| **Those, and `BulkWindow` (chosen)** | 1.35 | 1.12 |
| Those, and taking over from pushes | 1.46 | 1.11 |
| Those, and the longer queue, unfinished answers and booked donors | 1.57 | 1.12 |

## What is left

The asker has `PullWindow`, and each donor's path has the `CongestionWindow` that all traffic has. `PullQueue` stays, since it is no window: it keeps a donor from reading more from disk than is about to leave. The timeout rests on one estimate, and doubles. Sixteen scripts on thin, long and broken links were right on real processes afterwards.

## A rival that lost

`5c8fb21c` lets each path's window follow the downlink queue that its peer reports, as FAST TCP follows delay. It was meant to do the work of `BulkWindow` for all traffic.

| | Without | With |
|---|---|---|
| `satellite-catch-up.json` | 1.35 | 1.37 |
| Eight fades of all downlinks: mean seconds late | 7.4 | 7.1 |
| Downlinks of 0.3 Mbit/s: mean longest stall | 3.2 s | 5.2 s |
| Records of 1 MB behind 1 Mbit/s: wire bytes | 1.73 | 1.97 |

We did not trace why. In a deep fade, the least window of four packets is already more than the link holds.

## Missed

`rejoin-12.json` takes 1.9 times its least time with or without these rules, and 1.11 times the bytes. Since the simulator charges for the index, the returning hub's two cores are the limit. Its lag reaches 3.7 s while it is cold. Later each lag of 600 ms cuts the window, and the link falls to a quarter for three seconds. That needs cheaper records, and a window that comes back sooner after a lag. The cost of a pulled record against a pushed one was not measured.

## One rule was missed

`SampleTimeTest.aHubWhosePullsCrawl…` was not among the trials, and fails without these rules. Either of two mends it by itself: that a late answer lengthens the timeout, or that each donor's last answer does.
The first was [put back and taken out again](bugs/two-fixes-taken-back.md).
