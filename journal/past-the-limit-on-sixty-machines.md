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
