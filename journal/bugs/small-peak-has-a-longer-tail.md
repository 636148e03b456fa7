# The simulator's small peak had a longer tail than its bound

Status: fixed

**Found by** `LatencyGateTest`, once the [units' new rules](../when-a-unit-leaves.md) were in.

**How it shows.** Eight simulated hubs take 1,500 records a second on links of 30 Mbit/s. Over 81 seeds, the median p99 of report-to-proof is 354 ms, with quartiles of 300 and 435, and the bound is 300.
For acknowledgments it is 355, against 345. The median p50 is 187 ms, within its bound. 0.4.1 has a p99 of 227 ms.

**Cause, as far as it is known.** It depends on where units start. In this scenario, 0.4.1's back-off between dials happens to leave the busiest hub nearly empty, and the new rules start units at their homes.
With both builds' units started at their homes, over 16 seeds, 0.4.1 had 370 ms and this build 395, with a spread of 20%. So that comparison shows no difference, and neither build meets the bound from that start.

**Fix.** That was only half of the cause. The busiest hub sent more copies than its uplink carried, since an uplink that has never been full is overrated. It now sends fewer once that uplink has a queue.

**Test.** `LatencyGateTest` meets its bounds of 300 and 345 ms again. For ten minutes of the history they were expected to fail, beside a guard of 400.
