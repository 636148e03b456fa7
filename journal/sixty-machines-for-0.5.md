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
