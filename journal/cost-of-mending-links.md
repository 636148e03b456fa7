# What the fixes of links cost

Three draws of 12 hubs, 1,000 records a second and 40 s were played in the timed simulator, by 0.2 and by the build with all the
fixes of links. Figures are report-to-proof p50 / p99 in ms, from one run each.

| | Draw 1 | Draw 2 | Draw 3 | Wire bytes a payload byte |
|---|---|---|---|---|
| 0.2 | 190 / 2,318 | 177 / 545 | 157 / 415 | 1.72 to 1.83 |
| The first fixes | 185 / 1,575 | 177 / 643 | 161 / 438 | 1.69 to 1.83 |
| f602c68f | 185 / 1,668 | 176 / 596 | 161 / 438 | 1.69 to 1.83 |

The tails move both ways, and one run cannot tell them apart. No bound of `LatencyGateTest` was moved. Real hubs are compared [in the manual](figures-before-0.5.md#against-02).
There 0.3's three runs waited 23, 95 and 285 s for the host's cores, and their p99 was 1,256, 1,713 and 3,354 ms. Those of 0.2 waited 14 to 37 s.
