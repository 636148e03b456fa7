# Where a record waits when cores are short

## The problem, and how we knew

[The fifth promise](bugs/refused-in-partition.md) broke on real processes and held in the simulator. `island-lost.json` on four cores had 4 to 56 `refused_in_partition`.
We suspected the ration of backlogs. So before changing anything, a scratch build had each unit print, once a second, how far its log was queued, sent, delivered, accepted and saved, with its credit and its pace.

All runs are on four cores of a busy machine, with `--crashes 4 --liars 0`. "Short" is the file cut at second 44. About 50 threads wanted a core at any moment, so each got about a twentieth of one.

## What the traces showed

**The ration held nothing in the partition.** There were five causes, and each showed only once the one before it had gone.

| Where the record was | What the trace showed | Fix |
|---|---|---|
| In its unit's transport | `u0` had 2 MB of credit, a pace of 468 kB/s and 500 kB unsent, and sent about 15 kB a second. Its virtual threads ran once a second, and once not for 12 s. The pacer made up only 30 ms of each wait | A link runs on one platform thread, which takes all the packets that have come. Sending is inline. The pacer makes up 200 ms |
| In its hub's queue | A batch that was delivered at second 4 was accepted at 14. It waited behind the peers' bundles, and then the news of its sync did | Both go ahead of the peers' messages |
| Behind housekeeping | A hub spent 186 µs on a record, of which storing and passing it on took about a tenth. Chores alone took 11%, since they ran at the pace of an idle machine | Gathering and chores go on growing with lag, up to 110 ms of it. The lag that they follow rises sooner while timers are late |
| Nowhere: a read timed out | A fresh read counted its wait in looks of 50 ms. Each took several times that, so 10 s became 40 | [It goes by the clock](bugs/fresh-read-outlasts-its-wait.md) |
| In its outbox, with no hub | When four hubs were destroyed, 120 units took 25 s to connect to others, whose handshake threads were nearly idle. Each step of a handshake waited for all the peers' messages, at times for 3 s | The hub's loop turns to its sockets every 10 ms. All had connected after 11 to 21 s |

The JDK's scheduler has one carrier for each core, no time slices, and no fairness among its queues. In the lab, 180 units share those carriers with the readers, and four carriers get four threads' share of a full machine.
A unit alone in its process meets the same if its program computes on virtual threads, and a test now does that. Dials, and links that must stay inside TLS, still depend on virtual threads.

**The change moves CPU as well.** The units' process used 0.87 of the four cores before, and 1.0 to 1.1 after. So the hubs are a little shorter than they were.

## What each step gained

One short run each, unless there are two figures. These are too noisy to rank small gains.

| Build | Violations | Longest wait to be accepted, s | Longest stall, s | Saved by the end, of 79,412 |
|---|---|---|---|---|
| As it was, with a profiler on five processes | 60 | 45 | 48 | 43,399 |
| Only with all six threads of each link made platform threads | 3 | 23 | 24 | 37,842 |
| Only with the hub's order, its slower housekeeping and the pacer | 39; with a profiler 49 | 38 | 34 | 57,006 |
| The one thread, the hub's order and the pacer | 0; 0 | 6.8; 8.8 | 34; 41 | 32,466; 33,342 |
| Those, and the slower housekeeping | 0; 5 of reads; 0 | 8.8; 10.5; 8.7 | 18; 15; 12 | 56,613; 47,077; 59,482 |

So neither side is enough alone. Slower housekeeping does nothing for accepting, and saves about 60% more. In those runs the lag that it followed had no limit of 110 ms, and the socket rested for up to 40 ms. Neither is so now, and that was not measured again.

At 50,000 records a second on 32 cores, the one thread left the units' CPU as it was: 8.2 cores, against 7.9 to 8.3.

In the simulator, of the first 24 `cpu` draws, 8 failed `accepting` before the hub's changes and 5 after. A hub with 0.06 of a core beside a busy cluster accepted in 3.7 s, and not 10.1.

## Whole runs

Every run is here. `twelve-lost` had ten cores, which other work shared. Figures are `refused_in_partition`.

| Build | `island-lost` | `twelve-lost` |
|---|---|---|
| As it was (8a1e279f) | 4. Earlier, on other days, 31 to 56 | 3 |
| The first four fixes (31d41830) | 2 | |
| And dials on platform threads (8e8cb13a) | 14, 6 | |
| And the loop's turns (cdf0174e) | 0, 0 | 73, 45 |
| Dials on virtual threads again (688961e9) | 0 | 2 |

**Ten passes running were not shown.** In the last run of `twelve-lost`, neither record that failed had been made by its deadline: the load generator was up to 16 s late, and both units had had all that they held accepted.
The generator runs on the same full carriers, and is later than it was, when its worst was 5 s. The checker times a record from when it was due, so it charges that to the hubs.

## What lost

- **Dials on platform threads** (7acb8427). We blamed the carriers for the slow dials too, and it was the hubs. Each dial then started five threads, one of them under the unit's lock, and most units stood still, some for 20 s.
  We take it that the JVM starts threads one at a time, each after a wait for a core. No stack was dumped, but taking the change back ended it.
- **Rests of up to 40 ms for the socket.** A slow disk's lag lengthened them too, and accepting took 900 ms where a test allows 750.
- **Six platform threads for each link.** It was a change of three words, and showed the cause. But the units' process took 1.55 cores, and once stood still for 4 s.
- **A wide credit for a unit whose backlog waits only for peers.** By the code, such a unit is held to 0.8 s of its rate, which looked like a breach of the first rule. A busy unit 1.2 s from a lone hub waited 3.3 s with the change and without,
  and 16 overload draws moved by no more than chance. Only a smaller part was kept: credit now covers the time for which the hub tells the unit to gather.
- **Other thresholds for a heavy log.** A table by unit and second showed that the p99 of `fair_share` is not of quiet units. It is of those at 70 to 100% of the ideal's share, which is more than this cluster carries for each.
  They are called heavy after a second or two, and then wait as the heaviest do. But nothing below helped. Figures are geometric means of the wait over its limit, in the first 20 overload draws.

| | Draws that fail | `fair_share` | `accepting` | Draws that stall | Goodput |
|---|---|---|---|---|---|
| As it is | 18 | 1.99 | 1.28 | 1 | 0.77 |
| Heavy from 3 even shares, and not 1.5 | 19 | 2.11 | 1.17 | 2 | 0.77 |
| That, and heavy bytes count four times | 19 | 2.03 | 1.25 | 6 | 0.78 |
| That, with twice, and a second more of credit for light units | 20 | 2.29 | 1.12 | 2 | 0.76 |

## What is left

- **Saving on starved cores still stalls,** for 42 to 56 s at the worst unit of `island-lost`. Accepting still takes 15 to 20 s at worst, with the generator's lateness and the change of hubs.
- **Fair share is as it was.** On full uplinks a light record waits 100 to 400 ms for the pacer and 150 to 250 in the link, at its own hub and again on the receipts' way back. On full downlinks the first second drops 150 to 240 packets.
  Those queues, and a fifth of goodput, must go before any order of turns can meet 1 s.
- **Credit, the ration, a hub's own load and placement are still four loops.** The traces gave no reason to think that they cause this bug, so none was replaced.
- A starved hub still takes packets that wait for its cores for a full downlink, now and then. A unit's credit was under 30 kB in 4% of the seconds of one run.
- A fifth of a starved hub's CPU goes to interpreted code, 30 s after its start. What runs 40 times a second does not reach the compiler's thresholds for minutes.
- A build with no start-up archive, made before most of these fixes but with the one thread, had 41 violations in one whole run.
- The simulator has no scheduler of virtual threads, charges a hub nothing for chores, and stops a paused unit's clock. So it can show only the hub's order.

## Wrong guesses

- That the hub held the records. `waits_busy_records` reached 27,000, but only after the partition had healed.
- That less housekeeping would leave the units enough of the machine. The hubs used what was freed, and saved more.
- That an idle handshake thread put the fault at the unit. The steps before it were waiting on the hub's loop.
