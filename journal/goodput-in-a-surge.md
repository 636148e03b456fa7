# Goodput in a surge

## The problem, and how we knew

[One window](one-window.md) ended the stalls of 0.4.1, and was worse in plain overload. At four times the capacity, 410 records a second were saved
on full downlinks and 369 on full cores, where 0.4.1 had saved 690 and 741. All figures here are from the timed simulator unless said, and are single runs.
The review's three scenarios were cut off just after their surge. "Draws" are `muster sim waits 1..12 --family overload`, cut off at second 24.

Traces by the second, and of each window five times a second, showed six causes.

| Cause | What the trace showed |
|---|---|
| Accepting took the room that saving needed | A hub with a downlink of 1,000 kB/s took 550 records a second from its own units. A log was rationed only once it had 32 kB waiting, and its unit could have 32 kB more under way. With 60 units that is 15 s of a draw's link |
| The window was slow, and hardly bound anything | It moved once in a round, and rounds grew to 700 ms. Any log with under 16 kB waiting could pass it. It took over 3 s to fall from 70 kB to 15 |
| Its step was in bytes | 256 bytes for each waiting log is a quarter of a window on a thin link. The queue settled 250 ms over its target |
| The pacer blamed the uplink | A hub with light units was cut to 102 kB/s of 8 MB/s, and its records waited 1.5 s to leave |
| A slow commit passed for a slow disk | On full cores the ration took twice the sync's lag off the lag, and so saw none. Windows grew to 35 MB |
| Lag shrank windows that were not its cause | On real cold hubs the busiest had 154 kB, and 50,000 records waiting. A save took over a second however little was sent, so a bound of twice the rate for 0.4 s fell with every round |

## What was built

- **A heavy log is accepted as it is sent on,** while the hub's own downlink or cores are full. All the hub's units together still get about their usual part of what it takes in, and more room is found by doubling.
- **Credit falls to 3 kB** on a full downlink. It grows with the hub's lag, since a batch then takes longer to accept.
- **The window moves with each arrival,** by the distance of the queue from its target. Only light logs may pass it.
- **The target depends on the even share,** as in Swift's scaling by flow. Every hub stores every log, so each can count the writers and the rate with no message. A hub whose heavy logs get less than that share bears up to three times the queue.
- **Lag has its own target of 240 ms,** and a save may take three lags. The floor for full cores is shared by each hub's usual part of the records.
- **The packets of units tell a downlink's queue from an uplink's.** [The pacer's page](recovering-pacer.md) says that no measure can, and that is true of paths between hubs alone.
  A queue that units' packets meet too is in the hub's own downlink. What is left over is in other hubs' uplinks. If little is left over, a peer's report of its downlink is believed, and the pacer leaves that queue to the windows.
- **Work falls with load.** Bundles and inventories are further apart while links have a queue. While most hubs lag, commits are up to 35 ms apart and the socket rests up to 6 ms.

## What each part gains by itself

Each row has one rule switched off in the final build. Goodput of the draws is a share of the ideal. The fair share is the p99 over its limit, so 1 would pass. Both are geometric means.

| Without | Draws: goodput; fair share | Downlinks at 4 times | Uplinks at twice: goodput; light units' p99 | Cores |
|---|---|---|---|---|
| (Nothing) | 0.81; 2.25 | 758 | 785; 2.5 s | 662 |
| The ration | 0.65; 2.81 | 317 | 785; 2.5 s | 228 |
| The target by even share | 0.80; 2.86 | 755 | 767; 4.3 s | |
| Heavy logs' bytes counting twice in the turns | 0.80; 2.51 | 757 | 738; 5.1 s | |
| Gathering for a queue on the links | 0.77; 2.40 | 748 | 749; 4.6 s | |
| The pacer leaving out a peer's downlink | 0.78; 2.55 | 745 | 786; 3.0 s | |
| The congestion window's crowded state | 0.80; 2.22 | | | |
| `DownlinkOverflow` | 0.81; 2.25 | | | |

The last two also changed nothing in 30 fades, of which 10 or 11 failed with them and without. Nor did halving the least congestion window at a thin downlink that overflows.
All three are still in, since the transport's own tests were not played without them. They are the next to try deleting. The other loops have not been switched off.

## Where it stands

Records saved a second in the surge, and the p99 of units within their fair share. The cores are cold, and their three loads are 1.3, 4 and 20 times what they can take.

| Limit | At the capacity | Twice | Four times | Four times, before; in 0.4.1 | The ideal |
|---|---|---|---|---|---|
| Downlinks | 677; 1.4 s | 718; 2.7 s | 758; 3.0 s | 410; 690 | 769 |
| Uplinks | Not measured | 785; 2.5 s | 799; 2.7 s | 827; 808 | 913 |
| Cores | 706; 4.7 s | 689; 7.7 s | 662 | 369; 741 | 773 |

So goodput no longer falls with load. On cores it is still a tenth under 0.4.1's, and on uplinks 3% under the last build's.
`GoodputGateTest` has a smaller cluster, where cores gave 644 and 562 at 1.25 and 4 times: 87%, for a target of 90%.

**The target of 1 s for light units is missed.** In one traced run at twice the uplinks, their worst wait was under 1 s from the ninth second of the surge on. Most of the tail is in the first three,
while the flood that was already under way drains. The judge also counts units up to the *ideal's* even share, which in the draws is a quarter over ours.

Of 16 overload draws on unseen seeds, from 100301, 15 still fail: 13 by fair share, 6 by accepting, 2 by a hangover just over its limit, and none by a stall. Their goodput is 0.79 of the ideal.
Seven tuning draws had 0.48 before, and six of them stalled. **Accepting is the price.** A unit a little over its share now waits up to six times its limit at a full hub, where the worst of those seven was twice.

`sync-all`, with syncs of 2 s, now accepts in 1.4 s for a limit of 1.1, and its hangover is 18 s for a limit of 5. `slow-answers` still takes 21 s to accept, for a limit of 10: by arithmetic, five round trips of slow start.

On real processes, one pair of runs of `one-machine-peak.json` for 25 s gave report-to-proof of 1,157 / 4,140 ms with the first version of this window, and 1,401 / 7,666 without. The final build has not been raced.

## What lost

- **Heavy logs in the line of returning units,** with its target of 12 ms. The draws fell to 0.69 and 4.30. A unit just over the threshold went from all that it wrote to a third of that. A weight of two errs more gently.
- **The pacer leaving out every queue that a peer reports.** When all uplinks are full, all peers report one. Pacers stayed at 4 MB/s on links of 0.4, with 150 to 230 ms in each.
- **The window heeding the delay that all its paths share.** That landed, and broke three gates. A longer route looks the same, and so do a sole holder's own bursts. Only backlogs heed it again.
- **The turns' own clock as the measure of what a log gets.** It jumped between 1 and 100 kB/s. Bytes sent, over heavy logs in line, is steady.
- **Small credits on full cores.** A batch took as long to accept as the credit covered, so the busiest unit's credit never grew, and it waited 27 s.
- **A ration with no floor** saved 777 to 845 a second on full cores, but a busy unit then waited up to 27 s to be accepted. The floor costs about a sixth of that goodput.
- **Rationing on the side of a partition that can save.** `starved-partition` broke the fifth promise in three seeds of three. With no ration there it breaks it in none, and one in three did before. Saves then stall for 22 s in that overloaded partition, as they did for 10 to 22.
- **Taking a turn's own time on the link off the queue.** No gain in 40 fades.

## Fades

On a link of 25 kB/s the pacer's least step, one packet, is 15 to 30%, and doubled each round. A buffer hides two rounds of that, so the rate reached three times the link every 4 s. It now steps only while deliveries keep up,
and a cut after heavy loss ignores the last few packets of a round, which chance can double. In an uplink fade with 400 quiet units, the longest wait to be accepted was 4.8 to 6.5 s in four seeds just before. It is now 2.1 to 5.9 s in eight, for a limit of 1.1.

A third of the fades still fail. In most, a link of 9 to 22 kB/s with room for three packets is offered 30 kB/s of inventories alone. A trace of packets showed four in five dropped in the first second, acknowledgments among them.
No feedback that crosses that link ends this within the limit. Inventories would have to stop at the first loss.

## Wrong guesses

- That the least credit was the cause at full downlinks. A unit that is held sends at the rate that it is accepted, whatever its credit. The credit only sets how long the first flood lasts.
- That longer commits would show in the simulator's goodput. They did not: 653 and 665 with them, 714 and 734 without, in two seeds. Quicker accepting seems to take the gain.
  They rest on [what real hubs gained](peak-on-full-cores.md) from commits 20 ms apart and rests of 3 ms, and have not been raced on real processes.
