# Sixty machines for 0.5

## The questions

Written before the machines were borrowed.

Three faults showed [on sixty machines](where-the-time-goes.md#after-the-changes), and each has been mended on a few cores or in the simulator. That is how they came in, too.
One machine cannot play either file at real speed, and both name sixty hubs of four cores, so no smaller cluster will do.

1. Does the killed hub of `peak.json` return in about 27 s again, over links with real, short buffers?
2. Do the busiest hubs of `crowd.json` now go on saving for their units, and what limits the crowd next?

These are asked while there is time to act on the answers.

## First answers, on fb326e16

One run of each, by [the earlier method](where-the-time-goes.md#the-method), with the peak cut to 250 s. Neither had a violation. They took 77 core-hours. Pairs are p50/p99 in ms.

| | 8a1e279f | 2c1e6b0a | fb326e16 |
|---|---|---|---|
| **The peak.** Taken by the hosts, % at the median hub, the 90th percentile and the last | 3, 8, 18 | 7, 31, 51 | 7, 18, 42 |
| Report-to-proof | 237/517 | 323/3,010 | 282/1,520 |
| The killed hub's return: seconds; times the least time; times the missing bytes | 27; 1.3; 1.16 | 152; 2.7; 2.5 | 42; 1.59; 1.18 |
| **The crowd,** at its peak. Taken by the hosts | 4, 17, 27 | 7, 28, 43 | 5, 15, 31 |
| Acknowledgment | 528/1,548, with no faults | 1,026/94,891 | 781/1,888 |
| Report-to-proof | 729/6,728, the same | 2,208/never | 1,240/21,851 |
| The longest that a unit had no save, in seconds | | 92 | 13 |
| Reads `complete` | 100% | 93% | 99.7% |

The columns are from different machines. The returning hub no longer fetches anything twice, and the crowd no longer collapses.

In both runs, two hubs had nearly all of the slowest proofs, and their hosts had taken 15 to 42% of their cores. In the crowd the hubs' machines were 12% idle, so there is nothing to make up such a loss with.
Its profile is flat below signatures, which take 21%.

## The release's questions

Again written first. The manual's figures must be of the release's own build, and none of these files fits one machine at real speed.

3. What are the peak's figures in three whole runs, and what does 0.4.1 give on the same machines? No two builds have shared machines yet, so no comparison above is sound.
4. What do `crowd.json`, `rejoin.json` and `depots.json` give? The second needs 400 GB of disks, and the third has so far run only on full cores.

## The release's answers

[The manual](../docs/performance.md) has the figures. The build was of 892769c6's code, from just before the formatter broke some of its lines.

| Taken by the hosts, % at the median hub, the 90th percentile and the last | | The hubs with most of the slowest proofs, and what their hosts took |
|---|---|---|
| The first peak | 3, 18, 46 | `h49` 30, `h34` 46, `h8` 41, `h2` 28: 173 of 176 |
| The second | 4, 14, 22 | `h49`, `h2` 16, `h8` 22: 61 of 176 |
| The rejoin | 4, 18, 55 | `h49` 55, `h15` 25: 86 of 98 |
| The crowd | 5, 14, 46 | `h15` 46, `h32` 17: all 101 |

**The return is as quick as it was on 8a1e279f,** at 1.34 and 1.32 times its least time, and 1.18 and 1.17 times its bytes. `rejoin.json` meets all three of its targets for the first time.

**The peak is no quicker than on 8a1e279f,** which had 237/517 and 55 µs on other machines. The same build on the same machines gave a p99 of 1,077 and then 648, as the hosts took less. `u0` had 965 and 1,278 of the 1,784 slowest acknowledgments.
A record took 60 µs from second 20: the loop 16, packets 15, commits 6, head checks 4 and sampling 4. The hubs' machines were 36% idle at the median.

**The crowd holds, and misses its targets.** Its longest stall was 7.0 s, for a limit of 5.4, as 5,000 units returned. Its hubs' machines were 17% idle at the median, and two hubs fell behind.

**Half of the questions stay open.** A peak takes nine minutes with its audit, and the rejoin fourteen. There was no time for the third peak, for 0.4.1 on these machines, or for `depots.json`.
We also put the peak's links back while two hubs were still auditing the crowd, after its load and settling had ended.

## On one machine

The manual has the races with 0.4.1, BookKeeper and Hypercore. The first working version, 0f46201, played `one-machine-peak.json` three times, alone and on a busy host, so not in turn with the release.
It failed each time, and saved 11, 54 and 49% of the records. In the races with the peers the cores waited 10 to 63 s a run for their host.
Filling a cluster with 5,000 decisions did not end in 20 minutes on a very busy machine, so their audit was not timed.

`muster sim --seeds` passed 4,250 new seeds from 72000001, about a quarter each plain, with erasure, with grants and with attachments. The goal was 10,000, and the machine was too busy.
The draws 100601 to 100699 stalled or recovered late once on 69fe53b3, and four times with [the mended stalls](stalls-by-cause.md). The earlier build failed 15 of all 300 from 100601, and the later did not finish them. So no gain on unseen draws is shown.
