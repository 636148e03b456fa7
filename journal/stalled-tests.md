# Tests on a machine that stalls

CI runs some 35 JVMs at once, each with real hubs, and one chance failure refuses a whole batch of work. So the tests on real hubs were run under two faults.

| Fault | How | What it shows |
|---|---|---|
| A stall | `SIGSTOP` to the test's JVM for 6 to 14 s, at random, for over half of the time | A wait or a clock that must be met in real time |
| A slow hub | A patched `Hub` gives one hub its peers' messages 350 ms late, and its syncs 120 ms late. Plain reads keep a proof for 1.5 s. Each of the first three hubs has a turn | A read at one hub after a save at others |

## The kinds of race

| Kind | Seen to fail | Found by reading | Fix |
|---|---|---|---|
| A product's wait runs out in a stall | `DoubtsTest`, `MovingReadersTest` | Any test that exports or audits | [A clock that leaves out stalls](bugs/wait-runs-out-in-own-stall.md), which also times `eventually` |
| A command reads a hub that lags | Three tests that revoke | | [It lets the hub catch up](bugs/revocation-misses-saved-record.md) |
| A timer fires only on a slow run | `GivenUpLogTest`, `NetworkTest` | | [Both are traced](bugs/tests-fail-at-load-of-500.md) |
| A loop of `flush --wait=1s` needs one flush to finish in a second | `RunningHubsTest` | Six more loops | The wait grows: `RunningCluster.withLongerWaits` |
| A hub's clock is stopped, and after 10 s its reader takes it for paused | `plainReadsSendNothingBetweenHubs` | `aHubThatIsCutOff…` | The clocks are ahead. The second test stops none, and has a `max_age` of an hour |
| A wait ends for another reason than the one meant | `FullDiskTest`: a hub is also unsafe to stop if its peers have been unheard for 10 s | | It waits for the cause, and asserts the effect |
| Events that go by the wall clock fall together, and a disk that is copied and put back at once has lost nothing | `ScenarioRunTest`: h0 never said that it was lost | `UnitFaultsTest` | `FaultPlays` checks the promises in every run. If the faults had no effect and the process is known to have stalled, it plays them 4 and then 16 times as far apart. Its first form did so without that evidence, which a review found less strict: a fork's two branches in the last proof are a promise too. A slow disk needs no stall, so `ScenarioRunTest` goes by [what the copy lacked](bugs/old-disk-that-lacked-nothing.md) |
| A meter's few seconds fall inside a stall | `oneHubAmongStandIns…` | | The run lasts 4, 16 and then 64 s, until the meter has seen work. Each must exit with 0 |
| Something must not finish in time | | `QueryFormatsTest` with `--fresh=0`; a reader that must not leave a slow hub | The hub is cut off; the other hubs are held |
| The default `--fresh` of 5 s; a count of decisions in a fixed time | | `count`, `decide` and `resolve`; `FloodedHubsTest` | They get 60 s. The flood goes on until five decisions have begun |
| A hub takes over 30 s late | `GivenUpLogTest` | | [A later inventory replaces one that names damage](bugs/take-over-waits-for-old-inventories.md) |
| A fetch or an ingest meets a late peer | | `AttachmentsTest` | It runs again only if it says that something was late. Running it again after any failure hid wrong answers |
| A sample is at risk while a peer is late | | `SampleTest` | It waits for a verdict that is not |
| A guard against hangs of one to five minutes | | Classes with their own `@Timeout` | All have the suite's 15 minutes |
| A port that the system may give away between two binds | | `PortTest` | It takes one from below that range |

## Options that were not taken

- **Make each save in the rig wait for every hub.** No fresh read would then ever be tested at a hub that lags, and the bug in `roster revoke` would have been hidden.
- **Multiply the product's fixed waits in tests.** Many tests export from a hub that is alone, and use up the whole wait.
- **Suspend single threads through the debugger's interface.** 215 tests passed and none failed, but then every JVM hung. In the three that were dumped, the main thread
  seemed to be stuck loading a class, so the debugger is the suspect.

## What is left

Status: open

- A stall of more than about 25 s outlasts the rigs' `max_age` and a reader's timeout. A stall of the disk alone was not tried.
