# Thin links that overflow, and hubs on routes

## The problem, and how we knew

Of 244 tuning draws, 29 stalled or recovered late. Logging every packet and message of the failing ones gave four groups. Figures are from the timed simulator unless said.

| Group | What the log showed |
|---|---|
| A downlink overflows, in a fade or after a power cut | Senders burst 8 to 60 packets into a queue of three. A third to two thirds were dropped, for seconds |
| Uplinks fade to about the load | The first 1.3 s commit 100 kB of copies, which take 3.5 s to resend. Control then takes a third of the link, where the ideal allows a sixth |
| A hidden hub's downlink fades | Saves came 2.5 s apart, one turn each, and went on so after the fade |
| Cold hubs on 0.2 of a core | Receipts waited up to 2 s behind peers' bundles |

## What was changed

- **A path that overflows is paced.** One round with loss behind a queue makes it crowded. Its window may fall to two packets, and is spread over the round trip.
- **Quiet clusters send fewer inventories.** At 26 records a second, each peer got 28 a second, which was more than the records. A round now waits for 100 records, up to two round trips or 200 ms.
- **Routes carry one round a second.** Reads ask for what they need. In a region behind 256 kbit/s, routed inventories had taken over half of the link.
- **An update that overtakes another on a route waits for it.** The code said that only a direct link resends. Every hop does, so each lost packet cost a resync, of which there is one a second.
- **A bundle of 4 kB is not spaced,** and a hub's own catch-up does not space its bundles at all.
- **An ask passes a clogged path** as a manifest. On a link of 8 kbit/s the p99 of four seeds went from 23 to 37 s, to 11 to 21 s. It had been 8 to 29 s before inventories stopped overflowing that link.
- **The pacer's cut is bounded** when nothing was lost. A burst's round ends before its acknowledgments come, and one hub was cut to 8 kB/s of 855.
- **Routes are spread by lot.** All 28 hidden pairs of `behind-nat.json` had chosen the quicker of the two open hubs.

| 74 tuning draws of four families | Failed | By stall or hangover | Worst stall; hangover; accepting, over their limits |
|---|---|---|---|
| Before | 28 | 16 | 0.51; 0.57; 0.65 |
| Rounds 200 ms apart, the bundles and the bounded cut | 24 | 14 | 0.49; 0.53; 0.63 |
| And pacing, but crowded only by smoothed loss | 23 | 11 | 0.47; 0.52; 0.62 |
| And crowded at once (kept) | 19 | 8 | 0.46; 0.51; 0.58 |

**That gain mostly did not carry over.** These are seeds 100301 to 100600, played once, at 8a1e279f and at 2c1e6b0a. The second also has other changes to accepting, and to the simulator's dialling.

| Of 30 each | `basic` | `cpu` | `crowd` | `fade` | `fork` | `liar` | `nat` | `overload` | `power_cut` | `sync` | **All** |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Any wait too long | 10, now 3 | 7, 7 | 2, 2 | 12, 12 | 3, 4 | 0, 0 | 5, 5 | 29, 27 | 2, 2 | 0, 0 | **70, now 62** |
| By stall or hangover | 2, 2 | 6, 5 | 2, 2 | 6, **9** | 1, 1 | 0, 0 | 5, 4 | 4, 0 | 1, 2 | 0, 0 | **27, now 25** |

[The bug's page](bugs/waits-that-are-still-too-long.md) has what four of those showed afterwards. They are no longer unseen.

## What lost

- **A rate for each overflowing path** (cd39808e), cut to 0.85 of what a round delivered. On 40 hard draws the three means went from 0.70; 0.89; 1.14 to 0.79; 1.10; 1.33. A thin path's round has one to three packets,
  so rates fell to 0.5 kB/s by chance, and receipts starved. A window has a floor by its nature.
- **Rounds 200 ms apart everywhere.** Five scripted tests of near hubs failed. At three round trips, two still did. One, `SharedRoomTest.disksThatFillAtOneStroke…`, left a hub incomplete for 30 s, and that was not traced.
- **Forgetting a route's queue after one quick echo.** A full spare link was then not left, in two seeds of six.
- **Bundles 50 ms apart on routes.** The median of two regions behind a thin link went from 250 ms to 525 to 2,900.
- **Stopping pushes at a lag of 420 ms, and not 1,120.** No change in 33 starved and overloaded draws.
- **Taking a level queue with loss for a full link.** It helped one test of accepting, and broke two of the pacer.
- **A pacer that makes up 200 ms on any link.** With a thread that runs every 80 ms on 100 kB/s, the queue's median went from 44 to 292 ms, and its worst to 2 s. It now does so only at the first guess or above.
  Two other mends passed the test by luck, since that reads the queue at one instant.

## Behind NAT

On real processes the p99 of `behind-nat.json` had been 3.8 to 4.8 s on eight cores, and 1.3 s simulated. We had guessed that the simulator lacked a cause. It lacks only the sharing of cores.
Cold hubs want 0.7 to 1.0 of a core each, real or simulated, mostly for small bundles and their receipts. Eight cores leave each about 0.65, and the whole tail is the first 3 s, in which routes are found.

| Simulated, report-to-proof p50 / p99 in ms; medians of two or three seeds | Routes by the first offer | By lot |
|---|---|---|
| Two cores each, 8 s | 267 / 1,442 | 246 / 1,442 |
| Half a core, 12 s | 531 / 1,977 | 444 / 2,011 |
| 0.3 of a core, 15 s | 4,679 / 9,306 | 4,015 / 6,959 |

The whole file's simulated median went from 342 to 220 ms with the routes' slower rounds and waiting updates together. Its p99 rose from 716 to 1,146, in one run each.
Two real runs, before the lot, had four busy cores. With `--slow 3 --until 20` it gave 277 / 2,735. At full speed it collapsed, to a median of 26 s. It has not been run on eight cores again.

## The large scenarios

- **`thin-links.json`,** cut to 45 s: 820 / about 1,100 while calm, and a median of over 2 s for three seconds when 100 units return. Sixty first windows are 2 MB, which is twice what the uplinks have spare in a round.
  The relays' queues show only in the mean wait of all hubs. Starting backlogs from the window in use took the worst second's median from 2.7 to 2.2 s, and made them a quarter slower, so it was dropped.
  Backlogs need a class of their own at the relays, which is a change of the wire.
- **`blackout.json`:** 182 / 806, against 180 / 746 before and a target of 500. Half of the slowest proofs follow the return of 18 hubs. One unit had no save for 24 s from second 65, which was not traced.
- `eclipse.json` and `rejoin.json` were not played.
