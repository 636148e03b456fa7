# Past the limit, on sixty machines

## The questions

Written before the machines were borrowed.

`past-the-limit.json` and `two-provinces.json` each name sixty hubs of four cores. Thirty-two cores cannot play either at real speed, and in slow motion the second overloads them before its first fault.
Slowdowns have passed the small tests before, and shown only here. So no smaller cluster will do.

1. Where does the time go in 4a2463d3, which has the fixes since 0.5.0 and no work on speed? It relays a backlog from before a restart, budgets its reads and indexes more, and none of that has run on separate machines. Which methods take a hub's CPU?
2. Once the first changes for speed are in, do they gain beside 0.5.0 on the same machines, and what limits each file next?
3. What do the final build and 0.5.0 give, in turn, on the same machines?

The machines are given back between these questions.

## The method

Each hub had a virtual machine of four AMD EPYC cores, with its readers. Units shared twelve more, and packets had 1,500 bytes. For `past-the-limit.json` the network itself applied the delay, the loss and the hubs' caps.
For `two-provinces.json` links were emulated and units lean. Each machine's `/proc/stat`, `/proc/pressure` and bytes sent were read every 5 s, and async-profiler sampled four hubs and their readers twice for 20 s.
The virtual network takes about a core of each machine. Latencies are p50/p99 in ms. For a span of seconds they are the median second's.

The limit of a latency is the sum of the links' delays and syncs, with their loss and caps, and with no batching or CPU. The ideal of a drain is that of the [judge's fluid scheduler](judge-of-waits.md).

## Before the work on speed: 4a2463d3

One run of each file, which took 125 core-hours with the profiles. No saved record was lost in either.

| The peak: seconds 40 to 90 of `past-the-limit.json` | Measured | Limit |
|---|---|---|
| Due, until queued | 1/22 | 1 |
| Queued, until accepted | 90/248 | 55 |
| Accepted, until saved | 154/308 | 84 |
| Acknowledgment | 254/492 | 147/162 |
| A fresh proof, beside those | 263/685 | 120/163 |
| **Report-to-proof** | **288/685** | **148/168** |

| Percent of a hub's machine: the median, the 90th percentile, the last | The peak | Twice the peak | `two-provinces.json`, seconds 95 to 125 |
|---|---|---|---|
| In programs | 33, 37, 43 | 40, 44, 46 | 55, 64, 68 |
| In the kernel, mostly for packets | 33, 36, 38 | 36, 38, 39 | 23, 28, 29 |
| Idle while a disk works | 1, 1, 2 | 1, 1, 2 | 0, 1, 1 |
| Idle | 28, 35, 37 | 19, 26, 29 | 14, 27, 33 |
| Taken by the host | 2, 12, 26 | 4, 15, 28 | 5, 8, 31 |
| Time in which a thread waits for a core | 40, 50, 59 | 50, 59, 65 | 56, 75, 78 |
| Sent, Mbit/s | 161, 180, 197 | 235, 252, 266 | 18, 290, 307 |
| The median hub's µs for a record | 69 | 63 | 110 |
| Of those: the loop; packets; head checks | 18; 18; 6 | 15; 15; 4 | 24; 10; 22 |
| Commits; the index; proofs; the collector | 7; 4; 2; 1 | 5; 5; 3; 2 | 4; 7; 7; 7 |

**At twice the peak the uplinks are full, and a third of what they carry is no new record.** 27,475 records were saved a second, of an ideal 38,217. The median hub sent 29.9 MB/s and received 25.3.
It took its uplink for 40.6 MB/s, under a cap of 37.5 that also counts headers, so loss rose from 0.7% to 5.3%. Resends took 1.9 MB/s, and 1.2 MB/s of records came twice.

**After the power cut it was normal again in 50.6 s,** where 0.5.0 took 62.6 on other machines and the ideal is 18.4. On average 11 of the 48 hubs were pulling, and 3.2 MB/s of records came twice.
The last was last because it had more work: from second 195 little was left but the backlog of `u0`, and the cluster saved 8,000 to 11,000 records a second, on links that were a third full.

**Two provinces fails, with 13,999 of `refused_in_partition`.** It saved 18,100 of 19,800 a second through its faults, and was already short before the first. Report-to-proof in seconds 95 to 125 was 3.2 s/never.
The hubs that went over to pulling were `h0` to `h13`, which have the most units and reads. Their machines were full. The twelve hubs that the partition cut off were mostly still pulling 40 s after it healed.

Two of our own fixes showed their cost here. Proofs are now kept for some seconds, yet 36,027 reads still failed with 410, so that fix was not enough at this size.
And naming the backlog in each answer took 89 ms a second on a hub that was behind, because it was worked out again for every read.

## Halfway

This build was ba14452d with [the change to copies under a shared lag](the-peak-on-noisy-machines.md). One run of each file took 150 core-hours, on other machines again, and **0.5.0 did not run beside it,** to save the budget.

`past-the-limit.json` saved 35,527 a second at twice the peak, and was normal again in 22.6 s. `two-provinces.json` saved 19,707 of 19,849 a second through its faults, and no read failed with 410.
It still failed, with 7,497 violations: seven hubs with many readers had full machines, pulled for good, and left 71,528 reads unanswered.

## Beside 0.5.0, on the same machines

Two sets of machines played the builds in turn, with no profiler. No run lost a saved record. The columns are in the order in which they ran.

| `past-the-limit.json` | 0.5.0 | d30c6150 | 0.5.0 | **Final** | 0.5.0, second set | **Final,** second set | Target; limit |
|---|---|---|---|---|---|---|---|
| Saved a second at twice the peak | 29,642 | 32,690 | 29,646 | **36,557** | 29,646 | **37,189** | 32,000; 38,217 |
| Normal again after the power cut, s | 58.2 | 28.7 | 90.5 | **21.3** | 42.8 | **20.8** | 26; 18 |
| The longest with no save, s | 11.6 | 9.7 | 14.7 | 11.5 | 13.2 | 11.7 | 5.3 |
| The longest to be accepted, s | 4.1 | 1.9 | 3.7 | 4.5 | 6.0 | 2.4 | 1.3 |
| Acknowledgment at p99 over the whole run, s | 66 | 36 | 81 | 15 | 64 | 16 | |
| At the peak: acknowledgment | 251/523 | 229/418 | 223/375 | 218/358 | 221/432 | 212/398 | 147/162 at the limit |
| Report-to-proof | 278/7,767 | 255/777 | 248/616 | 236/475 | 241/488 | 230/654 | 220/336; 148/168 |
| The median hub's µs for a record | 60 | 57 | 56 | 54 | 54 | 53 | 40; 27 |
| Records that the slowest hub lacked, on average | 72,500 | 13,300 | 1,460 | 276 | 218 | 17,300 | |
| Taken by the hosts, % at the median hub, the 90th percentile and the last | 8, 32, 51 | 7, 22, 44 | 5, 19, 49 | 4, 18, 44 | 5, 18, 33 | 4, 13, 39 | |
| Wire bytes for each of payload | 1.21 | 1.21 | 1.21 | 1.20 | 1.22 | 1.20 | 1.35 |

"Final" is d30c6150 with a few fixes, and without [a change to the pacer that lost here](short-buffers-on-the-uplink.md#why-it-was-taken-back). So it ran twice, and not three times. No run had a violation, and in each some wait was too long.

**The gain is past the limit, and not at the peak.** At the peak the builds differ by less than the machines do from one run to the next.

| `two-provinces.json`, second set | 0.5.0 | d30c6150 | Target |
|---|---|---|---|
| Violations | 6 | None | None |
| Saved a second in seconds 128 to 225, of 19,849 | 19,671 | 19,959 | All |
| Report-to-proof in seconds 95 to 125 | 728/8,717 | 547/7,999 | 500/1,500 |
| The same in seconds 128 to 225 | 798/never | 660/8,920 | |
| Reads that were `complete`; that failed | 98.6%; 1,517 | 99.9%; 768 | |
| The median hub's µs for a record, and its head checks' | 89; 19 | 80; 15 | |
| Hubs that pulled in seconds 95 to 125, on average | 2.2 | 0.6 | |
| The longest with no save, s | 26.6 | [30.0](bugs/thin-side-waits-after-a-partition.md) | 9.7 |

One run each. In the second, the host took 74% of one machine of units for half a minute, and a record waited 14 s to be accepted. One record of 3,404,417 was made and never saved, with no violation.
We infer that its unit was killed before it had queued it.

**A wrong guess.** From the first two sets of machines we took it that our changes had raised this file from 18,100 saves a second to 19,700. On these better machines 0.5.0 saves 19,671 by itself.
The file sits at the edge of four cores, so the machines decide more than the build does. We have not shown that the final build passes on the worse ones, and the halfway build did not.

## Where the time goes now

The final build on the first set, counted as above.

| The peak | Measured | Limit |
|---|---|---|
| Due, until queued | 1/31 | 1 |
| Queued, until accepted | 83/187 | 55 |
| Accepted, until saved | 130/223 | 84 |
| Acknowledgment | 218/358 | 147/162 |
| A fresh proof, beside those | 210/454 | 120/163 |
| **Report-to-proof** | **236/475** | **148/168** |

| Percent of a hub's machine: the median, the 90th percentile, the last | The peak | Twice the peak | `two-provinces.json`, seconds 95 to 125, on d30c6150 |
|---|---|---|---|
| In programs | 26, 30, 37 | 34, 38, 43 | 41, 57, 63 |
| In the kernel, mostly for packets | 27, 33, 35 | 33, 37, 38 | 21, 27, 28 |
| Idle while a disk works | 1, 1, 2 | 1, 1, 1 | 0, 1, 1 |
| Idle | 38, 47, 51 | 27, 39, 43 | 29, 42, 48 |
| Taken by the host | 4, 18, 44 | 3, 17, 50 | 5, 17, 40 |
| Time in which a thread waits for a core | 33, 41, 53 | 42, 50, 61 | 40, 66, 74 |
| Sent, Mbit/s | 154, 191, 222 | 275, 287, 289 | 14, 253, 278 |
| The median hub's µs for a record | 54 | 40 | 80 |
| Of those: the loop; packets; head checks | 16; 14; 4 | 11; 10; 3 | 20; 9; 15 |
| Commits; the index; proofs; the collector | 4; 3; 1; 1 | 2; 3; 1; 1 | 3; 5; 2; 4 |

At twice the peak the machines are sending, at 92% of their caps. At the peak they mostly wait for the links. The last ones are last because their hosts take a third or more of their cores.

## The targets, and what stands in the way

| Target | Result | In the way |
|---|---|---|
| Normal again in 26 s | **Met:** 21.3 s at worst | |
| 32,000 saves a second at twice the peak | **Met:** 36,557 at worst | |
| All saves through two provinces' faults | **Met in one run,** on good machines | On worse ones the halfway build saved 99.3%, and failed reads at hubs whose readers took 1.6 cores |
| Its report-to-proof at 500/1,500 | Missed: 547/7,999 | The p99 is that of the few hubs that lag. [Hot sums are folded again for each proof](witnesses-that-lag.md), and head checks still take 15 µs |
| The peak at 220/336 | Missed: 236/769 in one whole run of `peak.json`, and 5.6 s at the worst hub | The median is [hops and gathering](the-peak-on-noisy-machines.md), where each cut costs packets. The p99 is the slowest machines' |
| A hub with half its cores keeps up | In part. One cold hub [on one core](shedding-by-lag.md) does. Here the slowest hub lacked 276 records in one run, and 17,300 in the other | Reads keep the index from being put off, and the virtual network takes a core that no hub can shed |
| 40 µs a record | Missed: 54 | The loop and the packets take 29, and [their profile is flat](the-peak-on-noisy-machines.md). Much of it follows time and not records: at 37,000 a second a record takes 40 |
| Twenty cold hubs at 150/500 | Missed, with no gain: 389/1,146, 361/never and 299/637, in runs cut to 36 s | [Their one core is 90% busy](shedding-by-lag.md#what-stands-in-the-way) once warm, too |
| No stall, and 10 long waits, in 200 draws | Missed, with no gain: 13 and 49, where the starting build had 10 and 48 | [The first three seconds of a surge](bugs/waits-that-are-still-too-long.md#by-kind), above all |

That run of `peak.json` had no violation, and 1.34 wire bytes for each of payload. Its killed hub returned in 1.31 times the least time, with 1.17 times the bytes, much as 0.5.0's did.
The judge found one unit's waits too long for its first 150 s. A run of each build on the second set had the same for 96 s. We did not trace those.
The nine runs took 440 core-hours.

`rejoin.json` was not played. `rejoin-12` is level in the simulator.

## Checks after the changes

`muster sim --seeds` played 93000001 to 93003000 on 70b09ca4: half plain, and a sixth each with erasure, grants and attachments. One failed, [by a fault of the simulator](bugs/simulator-hands-a-change-to-a-destroyed-hub.md).
A unit's second request for receipts, and what a retired hub may pull, changed after that build.
The independent checker passed on the same build with 12 of 20 hubs destroyed, and with five power cuts and a stolen key. Both runs were at a light load, of 30 and 60 records a second.
