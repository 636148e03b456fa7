# A unit whose path grows longer slows to a few kB a second

Status: fixed

**Found by** `satellite-units.json` on real processes. The busiest unit waited 17 to 52 s to be accepted, on a link of 5 Mbit/s that carried 5 to 15 kB/s. The simulator did not show it.

**Cause.** A trace of the unit's pacer showed a queue of about 210 ms that never moved, while the round trip stood at its least. So the path's least delay had once been measured too short.
The link emulator gives a new connection a unit's delay only once it knows who is calling, so we take it that a first packet passed with none. A real unit meets the same when it changes from a mast to a satellite.

The pacer has a test for that: it sends less, and takes the cut back if the delay stays level. Three faults kept that test from ending.

- A delay within one packet's time counts as no queue. Each cut made that time longer, until it hid the delay. The rate then grew, the delay showed again as a rise, and the rate was cut again.
- What a round delivered was set against what the round before had sent. A long round delivers what it has sent itself, so the test's own cut passed for a link that had narrowed.
- A quiet unit cut its rate to the 1.7 kB/s that it happened to send. Its rounds then took 6 to 10 s each.

**Fix.** A delay that draining has left is not explained away. Deliveries are set against the lesser of the two rounds. And a queue that holds less than one packet of this node's, by Little's law, is not its doing.

Twelve units whose delay rises from 10 to 300 ms, with 5% loss, in eight simulated seeds:

| | Acknowledgment p99 |
|---|---|
| Before | 11 to 41 s |
| The first two | 5.2 to 20 s |
| The first and the third | 2.3 to 47 s |
| All three | 2.2 to 4.1 s |

The second seemed to lengthen the tail of the small `thin-links`, from 2,170 to 2,550 ms at the median of 42 seeds, whose error is about 150. Two narrower forms gave 2,190 and 2,400. One left these units up to 7.3 s,
and the other failed `FadeTest`, so neither was kept.

**A fourth fault** showed later in the same test, whose p99 was 31 s. The delay stood at 221 ms throughout, but a round of a few packets often delivers less than it sent, and each such round cut the rate again, down to 1 kB/s.
A delay that stands still with no loss now causes no second cut. Four seeds then gave 2.5 to 3.5 s.

**Later runs.** Two more real runs were made, on four cores that were full, and of which other work took 43% and 21%. The busiest unit waited 33 and 12.6 s. We did not trace those, so the hubs' lack of CPU may be the cause,
or another fault of the pacer. 

With the new flow control and [the order of a hub's work](../a-starved-hub.md), one run on four cores that were 98% busy, a quarter of that with other work, had every wait in time. The slowest acknowledgment took 5.0 s.

**Test.** `DamagedLinksTest.unitsThatChangeToASatelliteKeepTheirSpeed`.
