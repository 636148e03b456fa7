# Switching off each loop

## The problem

The new flow control had replaced the cause of the stalls, but most of the old loops were still there, and nobody knew which were needed. The aim was to delete 2,000 lines.
**About 400 went, and 300 came.** Most rules turned out to have a case that misses them. All figures are from the timed simulator.

## How each was tried

Each rule was switched off alone, on a build that already had [slower rounds of inventories](thin-links-that-overflow.md), and played against three things:

- the 132 tests of `transport.mesh`, if it is the transport's;
- six small scenarios of the lab's tests: `peak`, `thin-links`, `longer-path`, `sole-holder`, `satellite` and `thin-downlink`;
- twenty draws that had failed the judge of waits. The cells are geometric means of the worst stall and the worst hangover, each over its limit.

The simulator is deterministic, so a run that is the same to the digit never used the rule. "Used in" counts the runs of 26 that differed.
**Any change moves the draws by about 0.05 and 0.1,** so they can show that a rule does no great good, and little more.

| Off | Used in | Stall; hangover | What missed it | |
|---|---|---|---|---|
| Nothing | | 0.72; 0.85 | | |
| `DownlinkOverflow` | 6 | 0.72; 0.94 | Nothing | Deleted |
| The window's rule for a link that is too thin | 18 | 0.78; 0.85 | Nothing | Deleted |
| Bulk a packet at a time, to an outrun hub | 7 | 0.71; 0.84 | Nothing | Deleted |
| The pacer ignoring a peer that pulls on a full link | 8 | 0.77; 0.87 | Nothing | Deleted |
| Replacing a relay whose way is full | 6 | 0.77; 0.87 | Nothing | Deleted |
| `RecentlyServed` | 1 | 0.72; 0.85 | Nothing. A sole holder now pushes. Not tried with sixty hubs | Deleted |
| `RepairGrace`: longer for records that came twice | 12 | 0.72; 0.83 | Nothing. With the next row too, 33 starved and overloaded draws gave 0.58; 0.60, against 0.60; 0.62 | Deleted |
| `RepairGrace`: none after a lost link | 7 | 0.70; 0.92 | Nothing | Deleted |
| `PullPace` | 20 | 0.72; 0.95 | The small rejoin dropped 682 packets, and none with it | Merged, see below |
| The window's crowded state | 18 | 0.68; 0.96 | Resends of 22 and 38%, where 13 are allowed | Rewritten |
| `ThinDownlink` | 7 | 0.70; 0.95 | A catch-up at 64 kbit/s: 1.87 times the least time became 2.27 | Kept, but it no longer spaces bundles |
| `CutOff` | 8 | 0.75; 0.88 | A slow peer is sent holes | Kept |
| `FeedingChoice`'s outrun state | 17 | 0.76; 0.97 | Unclear. It alone sees a slow processor, and `CutOff` alone a thin link in the middle | Kept |
| Its two rules for a hub that does not gain | 2 | 0.72; 0.85 | Their own tests only. No scenario with many slow donors was played | Kept |
| Putting aside lost live records | 12 | 0.73; 0.95 | An outrun hub is sent 49 stale messages, and not 5 | Kept |
| `UplinkLoss` | 0 | The same | A link with no buffer carries 516 kB/s, where 750 are needed. The lab's links all have one | Kept |
| `Lateness` | | | A hub's pauses cut its rate from 4 MB/s to 15 kB/s | Kept |
| `Bottleneck` | | | A full link between two regions is crossed many times | Kept |
| A level delay on the downlink is distance | 0 | The same | A longer path is a queue for good | Kept |
| `RelayWeights` by delay | 15 | 0.73; 0.86 | A lagging hub relays 8.0 MB, where 2.2 are allowed | Kept |
| `AverageLag` | 2 | 0.72; 0.85 | The same, 11 MB | Kept |
| The pacer leaving out a peer's downlink | 13 | 0.77; 0.90 | Accepting, 1.22 to 1.35 | Kept |
| Spacing updates by the queue | 22 | 0.72; 0.91 | Unclear | Kept |
| Spacing small bundles | 4 | 0.73; 0.85 | Not played against its test, of two regions | Kept |
| No relaying for a greedy origin; a peer's share for repairs | 3; 6 | 0.74; 0.86 and 0.72; 0.85 | Nothing, but they bound what a liar can take | Kept |
| `CopyBudget`'s hold; leaving the signing to roomier hubs | 9; 2 | 0.76; 0.89 and 0.72; 0.86 | Nothing small. They are for sixty hubs, which were not played | Kept |

`LargeArrival` was not tried again: it [halves the save of a large record](cutting-off-a-slow-peer.md). Parity cannot go while hubs of 0.4.1 send it.

## One window for pulls, again

[The pace](pacing-pulls.md) was meant to keep the downlink's queue short. On `satellite-catch-up.json` it did not. Answers differ a hundredfold in size, the pace goes by guesses, and the queue swung from 0 to 250 ms every three seconds.
Once the donors' windows reacted sooner, both loops cut for the same queue. `PullWindow` now moves by the queue's distance from a target, as it did by the lag.

| Times the least time | With the pace | With neither | Window by queue |
|---|---|---|---|
| `satellite-catch-up.json`, which took 1.39 before all this | 1.64 | 1.32 | 1.42 |
| Small satellite, two seeds | 1.45, 1.50 | 1.42, 1.46 | 1.45, 1.43 |
| Small rejoin, two seeds; packets dropped | 1.65, 1.64; 0 | 1.68, 1.64; 682 | 1.65, 1.62; 0 |
| A downlink of 64 kbit/s | 1.88, 1.97 | 1.88, 1.88 | 1.91, 1.87 |
| `thin-downlinks.json`: share of the ideal goodput, which was 0.71 | 0.87 | 0.74 | 0.74 |

The last row is one run each, and the only one that the pace won. The window's cut was doubled after these runs, since a returning hub's first overshoot lasted long enough to stop its pushes.
`rejoin.json` has not been run with it, simulated or real.

## The simulator runs more of the real code

`PullQueue` and `Dialling` are now in `protocol.runner`. The simulator's copies had drifted: it read one pull at a time, where a hub reads two, and dialled every 0.3 or 1 s with no back-off.
It also charged 1,400 bytes for a call to a dead machine. This added about 100 lines, and none of it is a gain of the product.

## Tests that changed

`RecentlyServedTest` and `RepairGraceTest` went with their classes. Two scripted tests counted on the pace of inventories. `StandingTest` now gives its roster a longer age, so that the damage still outlasts the change.
`SabotageTest` waits up to 2,000 virtual seconds for the same 16,000 messages.
