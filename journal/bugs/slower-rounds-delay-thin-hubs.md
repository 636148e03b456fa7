# Slower rounds of reports lengthen the tail on thin links

Status: fixed

**Found by** the `thin-links` row of `LatencyGateTest`, before 0.4 was released.

**How it showed.** Saves took 2 to 4 s in the first four seconds of load. Pairs are the p99 of report-to-proof and of the acknowledgment, in ms, as medians of 27 seeds.

| Build | p99 | Wire bytes |
|---|---|---|
| Before reads could ask for reports | 1,806 / 1,877 | 2.24 |
| Just after | 2,257 / 2,186 | 2.22 |
| With all the later work on the peak | 2,453 / 2,364 | 2.25 |
| That, and a far hub's first guess of its uplink falls with the cube of the distance; with the fourth power | 2,248 / 2,255; 2,419 / 2,347 | 2.24 |
| Or far hubs send larger bundles; and acknowledge sooner | 2,310 / 2,307; 2,390 / 2,437 | 2.19; 2.23 |
| Or far peers are not asked while rounds run | 2,234 / 2,358 | 2.22 |
| **Or rounds keep their old pace** | **1,768 / 1,633** | 2.29 |
| The last two together | 1,860 / 1,862 | 2.26 |

**Cause.** Rounds were slowed to four times their cost, and on a thin uplink that cost is bytes. Why that hurts mostly at the start was not traced. We guess that quick rounds
show a hub the size of its uplink before records depend on it.

**Fix.** Only their cost in CPU slows them. On the gate's nine seeds that gives 2,001 / 1,869, and 2.29 wire bytes against a bound of 2.3.

Not asking far peers paid back some of the bytes (cc0e7fbb), and was taken out. It would take a full route's queue for distance, and with it [saves were slow to recover](slow-saves-after-a-route-heals.md) in four of twelve seeds, against one without it.

**Wrong guess.** A traced seed showed thin hubs overrating their uplinks, so we went for the first guess. The cube even passed the gate's nine seeds, by luck. Five builds of
the history, on 27 seeds each, found the cause in a minute.
