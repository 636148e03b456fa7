# The first seconds after a power cut

## The problem, and how we knew

With [cursors and a window](one-window.md), 9 of 40 draws of `power_cut` still failed the judge of waits, and 6 after the window had been mended for overload. On real processes, five starved hubs saved nothing for 12.7 s after they listened.
Each was traced by itself. There was no one cause.

| Cause | How it showed | Change |
|---|---|---|
| Hubs' calls waited behind the units' | The first hub to listen drew all 900 units. Handshakes go newest first, and its links to other hubs came 12 to 17 s late | A caller that offers a hub's protocol has a line of its own, with every second step |
| Paths were first timed behind a queue | Each unit sent 32 kB at once into 1 Mbit/s. The hub then measured a queue of 0 to 50 ms for three seconds, while the link held 260 and dropped hundreds of packets | A new hub gives the least credit for 2 s, and takes no backlog until it has heard from every peer, for 0.8 s at most |
| Backlogs gave way to nobody | Every unit counted as returning, so every window aimed at a queue of 12 ms | Units that say hello within 8 s of an outage of the hubs are not returning |
| A first flight went to one peer | A quiet unit waited 21 s. Its later records lay beyond the gap, and lag had made the timeout 10 to 60 s | A flight is lost at once if it left before enough peers were in reach, or if flights that left a second later have been saved |
| A heavy log waited for one long turn | A turn was a tenth of the window, and fair queueing serves the longest last: 10 s | A turn is no more than gives each log one in a second |

## What each gained

Sums are of each draw's longest hangover and stall, in seconds, over draws 1 to 40. A change of timing alone moves the first by about 10.

| | Hangovers | Stalls | Failed |
|---|---|---|---|
| Before | 388 | 183 | 6 |
| No giving way | 362 | 185 | 7 |
| The least credit | 373 | 185 | 4 |
| That, and waiting for peers | 395 | 171 | 7 |
| All three | 345 | 171 | 3 |

As they were built, over draws 1 to 60, the three took 566, 295 and 13 to 523, 275 and 7. So the gain is under a tenth, and the count of failures is mostly noise.

The last two changes show only where cores are short. With five hubs, 900 units and 6,000 records a second, the longest stall went from 11.2 to 7.6 s, and at half the speed from 21.4 to 12.5. They were not measured apart.

A returning crowd overflows a thin downlink in the same way: 88 units made a hub with 11 Mbit/s drop 3,500 packets in two seconds. So a hub also gives the least credit while more than eight units come back in a second.
Over draws 1 to 24 of `crowd`, the sum of stalls went from 89 to 82 s, and failures from 3 to 2. Other changes fell between those runs. Draw 2 still stalls.

## What lost

- **One copy of every busy bundle:** 400, 194 and 9. The relays' uplinks are as thin as the origin's.
- **Remembering the uplink's queue when copies are counted:** 385, 183 and 6.
- **Taking a queue with loss for overflow, and stopping pushes after 0.3 s of that:** 262 and 148, against 267 and 156, over draws 31 to 60. It was not worth a rule.

## Draws that were not tuned on

These compare the build before the window was mended for overload and pulls were paced with one that has all of it, so the gain is not this page's alone.

| Draws | Failed | Sum of hangovers | Sum of stalls | Missed the goal |
|---|---|---|---|---|
| `power_cut` 2001 to 2030 | 11, now 6 | 398, now 276 | 148, now 136 | 22, now 19 |
| `crowd` 2001 to 2015 | 5, now 0 | 78, now 80 | 64, now 55 | 6, now 8 |

## What is left

- **Thirty units at a hub with 1 Mbit/s.** The least credit of each is 3 kB, which together is three times what the link queues. The link is full of useful records, but some unit loses its packets again and again. Draws 43 and 47 show it, and `WaitGateTest` expects the first to fail.
  In a later trace of draw 43, the unit that waited longest had no link yet. Its one dial took 9 s, while the hub's downlink dropped over 100 packets in each of five seconds. A unit makes no second dial beside one that has reached its hub.
- **The goal of 1.3 times the ideal and 2 s** is missed in three draws of four. The ideal begins when the power returns, and a simulated hub takes 1.6 s to listen and 0.3 s to link.
- **When 4,000 of 5,000 units return,** their backlogs are saved in 1.8 s. But the p99 of those that stayed is 348 ms, against their usual 110.
- **Cold hubs at half their warm capacity** save little more than arrives once every unit is back, and the last units wait 4 to 8 s for a handshake.
