# In three scenarios, cut-off hubs do not accept writes in time

Status: open

**Found by** the history checker, as `refused_in_partition` in `twelve-lost.json`, `island-lost.json` and `eclipse.json`.

**How it shows.** A record stays only in its outbox though a hub has been in reach for 10 s. On 0.4.0 the three had 3, 43 and 1 violations, on busy cores.

**Causes that are fixed.** Each has a test in virtual time.

- [A unit left the hub that accepted its records](unit-leaves-the-hub-that-accepts.md).
- [A hub accepted only what it could push](nearly-cut-off-hub-accepts-nothing.md), and its answers waited for the pacer. That also matters on a busy machine,
  where a hub takes its own pauses for a long, thin link. Traces show hubs pacing links of 160 Mbit/s at 10 kB/s for 20 s.
- [A unit waited at a mute hub](mute-hub.md). The failure of `eclipse.json` fits this, since `u45` waited 25 s while `h45` discarded records. That real run was not traced.
- [A node that was short of CPU underrated its uplink](starved-node-underrates-its-uplink.md).
- [A hub refused samples as busy](samples-refused-as-busy.md).
- [A quiet unit's records waited if they took two batches](quiet-units-two-batches-wait-for-peers.md).
- [A hub paced its units by its peers' lag](../one-window.md). It now accepts by its own disk, cores and downlink alone. Six hubs on slowed cores failed in virtual time, and now pass.

**Runs on real processes.** The two tables have all that were made. In the first, other work shared the cores, with a load of 80 to 560 on a machine of 32.
`island-lost.json` had `--crashes 4 --liars 0`. Build `de64d38e` has none of the fixes.

| Scenario | Build | Cores | Result |
|---|---|---|---|
| `island-lost` | `de64d38e` | 8 | Pass |
| `island-lost` | `de64d38e` | 4 | 86 `refused_in_partition`, 148 `not_saved` |
| `island-lost` | `feee59b0` | 4, at the same time | 87 `refused_in_partition` |
| `island-lost` | `feee59b0` | 8 | Pass, twice |
| `island-lost` | `8f5ccaef` | 8 | Pass |
| `twelve-lost` | `de64d38e` | 8 | Three hubs did not start in time |
| `twelve-lost` | `feee59b0` | 8 | 14 `refused_in_partition`, 50 `not_saved` |
| `twelve-lost --slow 3` | `feee59b0` | 8 | Pass |
| `twelve-lost --slow 2` | `8f5ccaef` | 8 | 1 `refused_in_partition`, of the busiest unit |
| `twelve-lost` | `8f5ccaef` | 8 | 14 `refused_in_partition`, 1 `not_saved` |

`eclipse.json` was not run on real processes, since its 60 hubs do not fit eight cores. One whole run in the timed simulator passed, on `feee59b0`.

**What the traces show.** The hubs' cores were 99 to 100% busy in the failures that were traced, which are all but the last row.

- In the three at real speed, a hub got about 0.2 of a core during the partition, and its protocol's thread 0.04. About five of its threads were waiting for a core at any moment.
  In the first run that passed, those figures were 0.5 and 0.1.
- With `--slow 2`, the protocol's thread of `h0` was 11 s behind when the partition began. The busiest unit had not cleared its backlog when it was destroyed, 10 s later.

**Later runs.** Build `b8a09568` has only the first three fixes. "Pacer" adds the next two. "Fixed" has all six, and is `969c0d49` but for a wider renewal of credit and unrelated changes.
On ten cores, builds and tests shared the cores in most runs. `satellite-catch-up.json` had `--crashes 2 --liars 0`. No run lost a record or gave a wrong answer.

| Scenario | Build | Cores | Result |
|---|---|---|---|
| `twelve-lost` | `b8a09568` | 32, lightly loaded | Pass, three times |
| `island-lost` | `b8a09568` | 32, lightly loaded | Pass |
| `island-lost`, `smoke`, `satellite-catch-up` | `b8a09568` | 10 | Pass, once each |
| `twelve-lost` | `b8a09568` | 10 | 1 `refused_in_partition` |
| `island-lost` | `b8a09568`, with tracing | 3, on purpose | 23 `refused_in_partition` |
| `split` | `b8a09568` | 10 | 79 `refused_in_partition`, 41 `not_saved`, 40 `not_proved` |
| `crowd-small` | `b8a09568` | 10 | 2,122 `not_saved` |
| `island-lost` | Pacer | 10 | Pass |
| `island-lost` | Fixed | 10, half taken by others | Pass, three times |
| `twelve-lost` | Fixed | 10 | 2 `refused_in_partition` |
| `split --slow 3` | Fixed | 10 | Pass |
| `one-machine-peak --slow 4 --until 30` | Fixed | 10 | Pass |
| `twelve-lost --slow 3` | Fixed | 10, 42% taken by others | 2 `refused_in_partition` |

- In the five failures at real speed the cores were full. A hub got 0.15 to 0.4 of a core, and its protocol's thread 0.03 to 0.1, and lagged by seconds.
  In `twelve-lost` at least one unit that failed was over 1,000 records behind when the partition began. We did not follow the quiet units of `split` from hub to hub.
- With the fixes, none of the 30 starved hubs of `twelve-lost` cut its uplink below the first guess in the first 30 s. Before, three of the first four did, to as little as 86 kB/s.

More runs had all 32 cores, which builds and tests shared. Build `ac3f03ee7` has the six fixes, and `bf51e0beb` adds [the one for full uplinks](short-cut-stops-saving-on-full-uplink.md).

| Scenario | Build | Other work | Result |
|---|---|---|---|
| `twelve-lost` | `ac3f03ee7` | Little | Pass |
| `crowd-small`, `split` | `ac3f03ee7` | Much | Pass, once each |
| `twelve-lost` | `bf51e0beb` | 71% of the cores | 10 `refused_in_partition`. One hub lagged by 19 s |
| `island-lost` | `bf51e0beb` | 83% of the cores | 66 `not_saved`, 7 `not_proved` |

**What is left.**

- **The last row is not explained.** From second 15 to 30 no hub lagged by more than 8 ms. Yet `u0` had about 55 records accepted every 1 to 4 s until second 25, and the quiet `u74` had none between seconds 23 and 36.
  Both units moved on at the same few moments, and their process got 0.5 of its two full cores. So its threads may have stalled, but nothing records that, nor a unit's pace or moves.
- A unit's credit is 32 KiB and 0.8 s of its rate. At a hub that answers after 3 s, a busy unit sent only about 35 records for each answer.
- No scenario has passed ten times in a row.

**In virtual time.** A busy unit wrote 150 records of 1 kB a second, and a quiet one wrote a few, on either side of a partition of five hubs. Each case had one seed.

| Case | The busy unit's longest wait to be accepted | The quiet unit's |
|---|---|---|
| No other fault | 2.4 s | 0.1 s |
| A backlog of 3,000 records when the partition begins | 2.6 s | 0.1 s |
| The units, or the hubs, run for 0.5 s in every 3 s | 4.5 s | 2.2 s |
| They run for 0.1 s in every 3 s | 30 s | 2.5 s |
| The units pause for 5 s | 5.2 s | 4.7 s |
| Each answer takes 1.2 s | 25 s | 1.4 s |
| Each answer takes 3 s | 66 s, at about 15 records a second | 4.8 s |

The quiet unit's 13 s did not show. It waited no longer than one stall, or two slow answers.

The busy unit's pace did, and is the product's fault. Credit covers 0.8 s of a unit's rate, so it cannot grow where answers take longer, however wide the link is.

One fix was tried, and not kept. The unit scaled its credit by the time that its connection took to open. With answers after 3 s it reached 350 records a second, but only after about a minute, so the check still failed.
On the side that cannot save it gained nothing at 1.2 s. A connection that opens late because of a cut would also multiply the credit for as long as it lasts.

**Since then** the hub's intake, the pacer and the [unit's rules](../when-a-unit-leaves.md) have been replaced. A unit now fills a link whose answers take 3 s, and `starved-partition` had no violation in four simulated seeds.

**On real processes, with that flow control** (a5a652a0), once each on a quiet machine of 32 cores. The first two shared it, each on cores of its own.

| Scenario | Cores | 0.4.1 | a5a652a0 |
|---|---|---|---|
| `twelve-lost` | 10 | 3 `refused_in_partition` | 4 |
| `island-lost` | 4 | Did not end in 175 s | 21 |
| `eclipse` | 32 | Not run | No violation, though the cores were 92% busy |

In both failures the cores were full, compilers took a third of the hubs' CPU, and the units made their records up to 6.7 s late. Thousands of records waited as `busy`. The ration of backlogs and the window have changed again since, and these have not been run again.

**Traced at last.** [Five more causes](../where-a-starved-record-waits.md) are fixed. `island-lost` then passed in three runs of three. `twelve-lost` had 2 violations, of records that the load generator had yet to make.

**With [one order for a hub's work](../a-starved-hub.md).** Every run is here. `island-lost` had four cores. The generator's writers now have platform threads, which took the p99 of its lateness from 4.8 s to between 0.3 and 1.3. That is no gain of the product's.

| Build | Scenario | `refused_in_partition` |
|---|---|---|
| Nearly 47a70447, with the old generator | `island-lost` | 0 |
| 188a63ef | `island-lost` | 0, 0, 0 |
| 19c747f6 | `island-lost` | 0, 1. The second is not traced |
| With turns of 300 ms, on a quiet machine | `island-lost`; `twelve-lost` on ten cores | 0, 0, 0; 0, 0 |
| 188a63ef | `twelve-lost --slow 2.5` on four cores, so a quarter of a core for each hub | 3 |
| 69fe53b3; b28134d8 | The same, cut at second 31 | 13, and it had saved only 58% by second 110; 25, and all was saved |

So ten passes running are still not shown. One more short run had timers in the loop, and was stopped before its verdict. Its loops got 5% of a core, and a unit's message cost 2 to 3 ms, we suppose in code that was still interpreted.
At `h1` and `h2` over half of the loop's time went outside its inbox, which we take to be the handshakes of `h0`'s units. Their messages then waited up to 24 s. Units that dial less while every hub is starved are the next thing to try.

**Test.** `AcceptingTest.soItDoesWhenEachAnswerTakesThreeSeconds` and `aStarvedHubServesItsUnitsAheadOfItsPeers`, `LoopInboxTest`, `LateThreadTest`, and `RunningHubsTest.aUnitSavesWhileItsProgramKeepsEveryCarrierOfVirtualThreadsBusy`. All pass. The quiet unit's wait has no test.
