# Twenty cold hubs on full cores save later than they did

Status: open

**Found by** racing `one-machine-peak.json` against 8a1e279f. Pairs are report-to-proof at p50/p99 in ms, and the host's share of the cores is in brackets.

| Build | Runs |
|---|---|
| 8a1e279f, whole, in turn with the next | 362/728 (6%); 205/550; 205/477 |
| d1146a56, whole | Three collapses, two of them with `not_saved`. Units stood still from second 5 for about 80 s |
| 8a1e279f, the first 20 s, on another machine | 237/576 (1%) |
| f5bca764, the same | 485/1,957 (1%); 595/1,979 (9%) |
| That, with the compilers' earlier delay | 768/2,946 (6%); 366/3,530 (2%) |

**The collapse** was first put down to a busy host, which was wrong. d1146a56 has the [dials on platform threads](../where-a-starved-record-waits.md), and no run has collapsed since 688961e9 took those back.

**The later saves remain.** The slowest records wait 2 to 4 s between `accepted` and `saved`, as the rate nears its peak and the hubs' cores are 90% busy. The compilers' delay is not the cause.
The suspects are the end of spacing commits by lag (61cad6a4), serving units ahead of peers (f3b8dbb9) and the loop's turns (cdf0174e). Each was tried on another load, and none alone on this one.

**Test.** None yet. The simulator's gates pass.
