# Who sends the copies: the busiest hub, thin hubs and slow ones

All figures are from single runs of sixty hubs in the timed simulator, with `--cpu-factor 0.3`, unless they say otherwise. Pairs are p50/p99 in ms.

## What the protocol alone gives

With ample CPU the build that [missed on sixty machines](sixty-machines-after-the-flat-path.md), with its later changes, already met the targets. The peak had a
report-to-proof of 181/242, and the crowd at 22,000 a second had 181/387. We had expected thin uplinks to break the crowd. **Both misses are of CPU.** What follows is margin.

## The peak's tail is one unit

| Units | Acknowledgment, p50/p90/p99 | Records over 240 ms | After |
|---|---|---|---|
| `u0` | 223/253/280 | 1,566 | 260 |
| The next 59 | 181/194/207 | 62 | 58 |
| The rest | 176/190/230 | 275 | 55 |

With no loss between hubs `u0` still had 224/251, and with none on what units send 228/260. So it is not loss. Its hub takes 1.25 MB a second, and the 23 copies that save in
one hop need 29. That was just its budget, so chance moved it between one hop and two, and each change put its bundles out of order.

- A hub that saves in one hop may now pass its budget by 12%. Seconds in which it held had a p99 of about 210, and others 240 to 250.
- Hubs with 2.5 even shares sent 36 copies, and 24,000 packets a second to the others' 14,200. They now send 28 copies, and 21,100 to 14,500.

The busiest hub still sends 26,600 packets. If that makes it lag, the rule for slow hubs sends it back to relays.

## Every byte on a thin uplink

The mean of the thirty hubs with 2,500 kB a second, in `crowd.json` at 22,000 records a second. Each takes 100 kB a second from its units.

| kB a second | Before | After |
|---|---|---|
| Copies of its bundles, and relaying | 621 | 331 |
| Reports to 59 peers | 460 | 453 |
| Receipts to units | 232 | 234 |
| Parity to hubs | 278 | 193 |
| Parity to units | 217 | 136 |
| Bare acknowledgments | 49 | 52 |
| Headers, resends and small messages | 275 | 259 |
| **All** | **2,132** | **1,658** |
| The link's longest queue in a second, ms | 27 | 16 |

The simulator has no sampling. On real machines bulk traffic, which includes it, was 66 kB a second.

- A hub beside far wider ones now sends about three copies, not six. A wide relay passes on a small bundle to twenty hubs in a millisecond.
- Parity is as long as the longest packet of its group, and receipts take a packet and a tenth. A guarded message now goes in equal parts.
- A relay with less room than most is drawn by the square of its room. On real machines lag had shrunk every hub's room, and thin hubs sent 790 kB a second of live records and waited 195 ms.
  We suppose that they were drawn to relay: one chunk for 58 hubs takes such a link 450 ms.

Reports were left alone. Slower rounds would halve them, but make the proofs of plain reads larger.

| The crowd, 19 s with four hubs that stutter and one killed | Before | After | Target at p99 |
|---|---|---|---|
| Acknowledgment with no fault | 172/368 | 172/310 | 700 |
| Report-to-proof with no fault, of about 200 reads | 180/439 | 174/444 | 700 |
| Report-to-proof away from the faults | 200/481 | 186/423 | 1,200 |
| The same for their units | 208/705 | 180/715 | 2,500 |

## Slow hubs

On sixty machines five hubs had 71 of the 176 slowest reads. The worst lagged by 8.6 ms on average, against 1.3 at the median hub, and still sent 11,400 packets a second.
Its budget was so far above its use that only 12 ms of lag began to tell. Lag beyond the median hub's now counts nearly four times as much, so at 8 ms a light hub sends only to relays.
That should free a third of a core there, and costs its units a hop. `FirstHandTest` shows the rule. **Its gain is not measured,** since the simulator has no slow machines.

## Five thousand units return

Each hub began its backlogs at an even share of the room, so `h0`, with 9% of the units, finished last. Its start now goes by its share of the live records.

| | 99% of backlogs saved | Others' acknowledgment p99; usual |
|---|---|---|
| `crowd-small.json`, before | 10.2 s | 449; 219 |
| The same with the new budgets, and a shorter silence | 8.5 s | 310; 227 |
| `crowd.json` with the new budgets | 13.6 s | 266; 293 |
| And the new start | 8.2 s | 269; 260 |

Others' report-to-proof was still 591, against a usual 277, all of it in the first second. Two thin hubs had never filled their uplinks, took them for 10 and 16 MB a second,
and were drawn to relay. They dropped 1,900 packets. Each burst of relaying had raised their guess by 60%.

**So that target is missed.** In 88e5fe18, a rate that is not fully used grows only after two busy rounds in a row. No thin hub then guessed over 5.4, and none dropped a packet.
Others had 312 against 295, backlogs took 8.6 s, and the peak's acknowledgment did not move. Rounds of over 2 s were exempted afterwards, since a backlog between hubs 4 s apart did not finish.
It was taken out for no fault of its own, while wrong answers elsewhere were being mended. It should go back in, with a run of the timed tests.

## What it costs elsewhere

All changes to packets, budgets and [standby links](standby-links.md) together. Report-to-proof, and wire bytes. Gates are medians of nine seeds, with packets of 1,472 bytes still in.
The draws have 12 hubs at 1,500 records a second, and were not used for tuning.

| | Before | After |
|---|---|---|
| Gate: thin links | 801/2,001; 2.29 | 759/1,463; 2.26 |
| Gate: overload | 3,608/14,794; 1.68 | 3,429/14,312; 1.67 |
| Gate: a longer path | 181/726; 1.78 | 179/746; 1.78 |
| Draws 3, 11 and 23 | 147/389; 147/305; 149/586 | 147/362; 144/328; 144/420 |
| An idle hub of 20, packets and bytes a second | 44; 16,135 | The same |
