# J23: at 10,000 units, the slowest reads had no proof in time

Status: fixed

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

**Not measured.** Proofs and inventories now [cost what changed](../sparse-frontiers.md), but the simulator still charges a proof by its bytes, and 60 cold machines have not been run again. With four cores the same scenario [kept up](../past-measurements.md#more-hubs-and-more-units), on an earlier build.

A later trace of the fourth row showed that dialling feeds the overload. Units that get no timely answer dial again, so each hub takes 300 to 800 hellos a second, and hardly a bundle
gets through until they stop.

**That stall is fixed.** A trace of each event's cost showed four causes.

| Cause | Fix |
|---|---|
| Peers' heartbeats took over half of the protocol's thread, up to a second for a bundle | `OverheardHeads` checks 64 for each tick, and a hub that is behind gets few ticks |
| Units made 15,000 dials to look for their homes, and 6,600 for quotes | A unit that writes nothing does not look. After a hub was slow to answer a dial, a unit rests, and bears a longer wait before it goes there |
| Each waiting unit asked again every 3 s, and was sent credit more than once a second | It asks ever less often, and a unit that sends nothing gets no more credit |
| Answers to units took the whole pace. Only packets to hubs could have raised it | Hubs get half of the pace, which is never less than what units acknowledge |

In the fourth row, saving now goes on from 2 s on, where it began at 10 s. The median acknowledgment fell from 12 s to 1.7 s.

We first blamed the dials alone, and planned to put off new connections. With one hub for each unit, and so almost no dials, the stall still lasted 9 s.
A first version charged late answers to the pacer, which left no packet for peers, and nothing was saved at all.

**Cost.** With steps 7 times as long, for 50 s, saving starts 4 to 9 s sooner, but the last record is saved in second 89, against 81 to 83 before. The median acknowledgment rose from about 40 s to 55 s (two seeds).
In an overload, a hub also learns later that another hub's unit is alive.

**A second stall came after the overload.** The last of the fourth row's records was saved after 14 s, though the hubs had no lag from second 10. A trace of the intake's rates showed three causes.

| Cause | Fix |
|---|---|
| A unit that changes hubs brings a backlog. The lag had cut the rate for backlogs to its floor when none was being taken, and it then needed 5 s to grow from 10 to 80 kB/s | After a queue that no backlog can have caused, that rate starts afresh |
| Light units may pass the rate for live records, and were charged to it. Busy units then waited for that debt, which grew for as long as the overload | The debt ends with the queue |
| Checking peers' heartbeats still took up to half of the protocol's thread. That lag passed for the records', and slowed the units | A hub that lags puts those checks off, for up to 17 s |

| Trial, with three seeds | Seconds until all is saved |
|---|---|
| Only the heartbeats | 10, 12, 14 |
| Only the two rates | 11, 12, 12 |
| All three | 10, 11, 12 |

We first took the heartbeats for the whole cause, since one run with that fix ended after 9 s. The test's own run then failed. Its limit of 12 s leaves little room even now.
A hub that lags learns up to 17 s later that another hub's unit is alive.

**One real hub now.** Among stand-ins, on four cores, `growth-10000-units.json` takes a hub 0.44 to 0.47 core from its thirtieth second, and about 825 MB. In three runs from a cold start,
all 72 fresh reads were `complete`. That does not show that sixty hubs with two slower cores each would keep up.

At twenty times that rate, hubs that fell behind stayed behind for another reason, [which is mended](../planning-pulls.md).

**Test.** `ManyUnitsTest` is the fourth row. `IntakeControlTest` has the two rates. `FailoverTest` and `UnitAnswersTest` have the dials and the pace.
