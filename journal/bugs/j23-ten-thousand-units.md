# J23: at 10,000 units, the slowest reads had no proof in time

Status: open

Recorded in the manual's figures for 0.2, from 60 machines of two cores that started cold. Nothing was lost or wrong.

**On real processes.** The same load and 10,000 units ran against four hubs on one machine, with the units in four processes. All 32,771 records were saved, and all 240 reads
were `complete`. Each hub used 0.8 ms of CPU for each record, so about 0.8 of a core.

**Cause: too little CPU.** The timed simulator shows it once each step is made slower, as it is in a JVM that is still compiling. Hubs have two cores.

| Hubs | Units | Each step takes | Saved by the end | Report-to-proof p50 / p99 |
|---|---|---|---|---|
| 60 | 10,000 | 3 times as long | All | 1.3 / 6.0 s. The real median was 1.4 |
| 3 | 10,000 | As measured | All | 0.5 / 2.3 s |
| 3 | 900 | 4 times | All | 0.6 / 1.5 s |
| 3 | 10,000 | 4 times | 1 of 4,718 | Never |
| 6 | 10,000 | 4 times, with 90 s to settle | All | 11 / 23 s |
| 6 | 10,000 | 8 times, with 90 s to settle | All | Never |

So hubs that are short of CPU fall behind and then save everything, as in any overload. That the real machines were this much slower is inferred from the median, and was not measured.
The simulator leaves out TLS, HTTP and the checking of proofs, which are about 1 MB each.

**Why it stays.** Proofs and inventories now [cost what changed](../sparse-frontiers.md), but the simulator still charges a proof by its bytes, and 60 cold machines have not been run again. With four cores the same scenario [kept up](../past-measurements.md#more-hubs-and-more-units), on an earlier build.

A later trace of the fourth row showed that dialling feeds the overload. Units that get no timely answer dial again, so each hub takes 300 to 800 hellos a second, and hardly a bundle
gets through until they stop. A hub that is behind should put off new connections. That is not built.

**One real hub now.** Among stand-ins, on four cores, `growth-10000-units.json` takes a hub 0.44 to 0.47 core from its thirtieth second, and about 825 MB. In three runs from a cold start,
all 72 fresh reads were `complete`. That does not show that sixty hubs with two slower cores each would keep up.

At twenty times that rate, hubs that fell behind stayed behind for another reason, [which is mended](../planning-pulls.md).

**Test.** `ManyUnitsTest`, expected to fail. It is the fourth row.
