# Where the time goes

## The questions

Written before the machines were borrowed.

1. At full size, how far is report-to-proof from the least that the links allow, in which phase is the difference, and are the machines then computing, sending, syncing or waiting?
2. At which rate does the cluster break, and what breaks first?
3. Does `crowd.json` hold its peak with the new flow control, and what does a hub's time go to there?

One machine has left these open. It holds sixty hubs only in slow motion, for 35 s, with pauses that are four times too short and no kill. The crowd overloads its 32 cores even at a seventh of real speed.
No build since 0.4.0 has run on separate machines, and the flow control has been replaced since. Both files name 60 hubs of four cores, so no smaller cluster answers them.

A fourth question came of the first answers, and was again written first. In the crowd, records waited seconds to be accepted, while no hub said that it kept them waiting.
Are the ten machines of units the limit, with a thousand units on two threads each, or the product? The simulator gives units no cost and shows no such wait, and one machine cannot hold the run.
The first 100 s of the file with twenty machines of units, and profiles of them, should say.

## The method

Build 8a1e279f, one run of each file. Each hub had a virtual machine of four AMD EPYC cores, with its readers, and the units shared ten more. Packets had 1,500 bytes.
For the peak, the network itself applied the delay, the loss and the hubs' caps, and units had no caps. For the crowd, links were emulated and units lean.
Each machine's `/proc/stat`, `/proc/pressure`, `/proc/diskstats` and `/proc/net/dev` were read every 5 s, and async-profiler sampled a few processes for 20 s. No run had a violation.
The virtual network takes about 0.9 of a hub's four cores, so every machine said `TOO LOADED`. The four runs took 160 core-hours.

## The peak

`peak.json`, whole: 5.8 million records, with one hub killed. Latencies are p50/p99 in ms. The limit is the sum of the links' delays and syncs, with the loss and caps, and with no batching or CPU:
12 ms from a unit, 42 from a hub, and 1 for a sync. A save needs the 20th receipt, and a proof the 40th inventory.

| Phase | Measured | Limit | Over the limit |
|---|---|---|---|
| Due, until queued in the outbox | 3/50 | 1 | |
| Queued, until the unit hears `accepted` | 83/244 | 55 | 1.5 |
| From then until it hears `saved` | 129/266 | 84 | 1.5 |
| **Acknowledgment** | 221/461 | 147/162 | 1.5/2.8 |
| A fresh proof, which runs beside those | 208/449 | 120/163 | 1.7/2.8 |
| **Report-to-proof** | **237/517** | **148/168** | **1.6/3.1** |
| The killed hub's return, 1.1 million records behind | 27.4 s | 21 s | 1.3 |

From second 20 to 145, before the kill. The columns are the median machine, the 90th percentile and the last.

| | Hubs' machines | Units' machines |
|---|---|---|
| Computing in programs, % | 27, 31, 36 | 37, 41, 41 |
| In the kernel, which is mostly sending and receiving | 31, 35, 37 | 29, 32, 32 |
| Idle while a disk works | 3, 3, 4 | 9, 11, 11 |
| Idle | 35, 46, 49 | 22, 29, 29 |
| Taken by the host | 3, 8, 18 | 2, 6, 6 |
| Share of the time in which some thread waits for a core | 35, 42, 53 | 50, 54, 54 |
| The disk is busy | 12, 14, 21 | 33, 38, 38 |
| Sent, Mbit/s of 300 | 148, 185, 221 | 23, 32, 32 |
| A hub's threads run; wait for a core, ms a second | 1,121, 1,254, 1,454; 751, 1,060, 1,946 | |

A record cost a hub 55 µs, where the floor is 27: the loop 15.3, packets 13.9, commits 4.8, head checks 4.1, sampling 3.7, the index 3.2, reads and proofs 3.3 and compilers 1.7.

**Nothing is full, and the typical record mostly waits.** Of its 237 ms, 148 are the links'. The simulator has the same timers and kinder cores, and gave [about 197](flights-and-signers.md).
So by difference, about 50 ms go to gathering and relaying, which save signatures and packets, and about 40 to real cores and threads, on machines that are 62% busy.

**The last ones were last because of one slow machine, one busy unit and the fault.** `h2` used 1.45 cores where `h0` and `h1`, with as many units, used 1.15, though it sent a sixth as much.
Its threads waited 2.6 times as long as the median hub's, and it had 44 of the 176 slowest proofs. `u0` had 459 of the 1,784 slowest acknowledgments. The commonest seconds of both are from 160 to 205, while `h0` was dead or catching up.
The machine whose host took the most, 18%, was not among the five worst.

Report-to-proof is no better than the 222/471 of the last such run, before 0.4.1. That was on other machines, and with faster signature code that was since removed.

## Past the peak

The same file with no kill, at 30,000 records a second from second 40, 36,000 from 75 and 44,000 from 105.

| Offered | Saved a second | Acknowledgment | The median hub sends, Mbit/s | Its machine is idle |
|---|---|---|---|---|
| 20,000 | 19,700 | 240/650 | 148 | 38% |
| 30,000 | 28,000 to 30,500 | 700 at p50; `u0` falls up to 25 s behind | 233 | 29% |
| 44,000 | 30,700 | 1,800 at p50. The lightest tenth of the units had 618/1,583 over the whole run | 240 | 26% |

**Uplinks break first, at 30,000.** No machine sent over 253 Mbit/s through its cap of 300, and loss rose to 3%. The cap may count the virtual network's own headers, which we did not check.
Every hub must receive 220 Mbit/s at that rate, so the mean hub must send as much. Hubs that lag leave their relaying to the others: three of the busiest sent under 60.
Goodput held at half as much load again, and a record's cost fell from 55 µs to 33. The target, 30,000 with a p99 under 1 s, is missed.

## The crowd

| At the peak of `crowd.json` | Ten machines of units, whole | Twenty, first 100 s |
|---|---|---|
| Acknowledgment | 1,813/28,066 | 528/1,548 |
| Report-to-proof | 1,934/29,234 | 729/6,728 |
| Acknowledgment for those that stayed, while 5,000 return | 513/3,682 | 341/1,080 |
| Hubs' machines idle, % at the median and at the least | 20; 4 | 21; 5 |
| Units' machines idle at the median, % | 48 | 60 |

**Our first guess was wrong.** We took the 28 s for the new credit, which follows what a unit has lately sent. But three simulated runs with slow cores showed no such wait.
The profile then showed [one thread running all of a machine's units](bugs/lean-units-share-one-thread.md). With twenty machines it was still 85% busy.
The report had warned that records were made late, but under seventy warnings about the hosts.

Hubs are computing here, and not waiting. A record cost 88 µs: the loop 21, head checks 17, packets 9, the link emulator 6, reads 5, the collector 5, compilers 4, the index 4 and proofs 4.
The last proofs were last because of slower machines. `h24` lost 27% of its cores to its host, fell 137,000 records behind, and had 33 of the 56 slowest.

## After the changes

The questions, again written first. With the generator mended, does the crowd hold its peak on the whole file, faults included? And have the changes to intake, pacing, checks and commits,
each tuned on a few cores or in the simulator, moved the peak's figures on real machines? Neither file fits one machine at real speed.

Build 2c1e6b0a, one run of each file, with ten machines of units. It lacks the last changes to commits and gathering. No run had a violation. They took 92 core-hours.
**Both were worse, and we cannot say how much of that is the code.** These were other machines, some of another make, and their hosts took far more.
We had built the earlier code to run on the same machines, and gave them back without running it, for lack of time. That was the mistake.

| | 8a1e279f | 2c1e6b0a |
|---|---|---|
| **The peak.** Taken by the hosts, % at the median hub, the 90th percentile and the last | 3, 8, 18 | 7, 31, 51 |
| Computing; in the kernel; idle, % at the median hub | 27; 31; 38 | 30; 30; 29 |
| Due to queued | 3/50 | 9/303 |
| Queued to accepted | 83/244 | 87/203 |
| Accepted to saved | 129/266 | 165/372 |
| A fresh proof | 208/449 | 288/3,010 |
| Report-to-proof, where the limit is 148/168 | 237/517 | 323/3,010 |
| CPU a record, µs | 55 | 64 |
| The killed hub's return: seconds; times the least time; times the missing bytes | 27; 1.3; 1.16 | **152; 2.7; 2.5** |
| **The crowd,** at its peak. Taken by the hosts | 4, 17, 27 | 7, 28, 43 |
| Acknowledgment | 528/1,548, with twenty machines of units and no faults | 1,026/94,891 |
| Report-to-proof | 729/6,728, the same | 2,208/never |
| Reads `complete` | 100% | 93% |

At the peak, four hubs had 170 of the 176 slowest proofs. The hosts of two of them took 31% and 46%, and the other two were among the least idle. A hub whose cores cannot take in the stream cannot prove.
In the crowd the hubs' machines were 10% idle at the median. `h0`, `h1` and `h2`, which have the most units, all fell behind, and `u0` had no save for 92 s.

Two of these are [open bugs](bugs/slow-return-and-crowd-on-sixty-machines.md). The slow return is not the hosts' doing, since that hub's cores kept up.

## What stands in the way

| Limit | The measurement | The next step |
|---|---|---|
| The peak's median is 1.6 times the limit, and its p99 3.1 times | On the better machines nothing was full, and threads waited for a core two thirds as long as they ran | Less CPU for each packet and hand-off. Shorter timers have lost before |
| 30,000 records a second fill the uplinks | 220 Mbit/s are needed of about 250 | Have a lagging hub go on relaying, which needs no work on its loop |
| A crowd fills four cores | 88 µs a record, of which head checks are 17 and the loop 21 | Move units off a hub that is behind, and cut the loop's work for each log |
| A hub whose host takes a third of its cores falls behind | It then answers late or `provisional` | The reader must ask another hub. The headline figure does not allow that |
