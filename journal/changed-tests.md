# Tests that changed since 0.2

An independent review read the removed and altered lines of existing tests, from f41f734 to 7bba93e5. The verdicts come
from reading the changes and the journal. No test was run against an undone fix.

| Test or row | What changed | Verdict and why |
|---|---|---|
| `OperatorTrustTest`, forced change with lost hubs | The case that was expected to fail was deleted with the fix | **Weakened.** `HandOverTest` has the story in the simulator, but not through the commands and real disks. The case has since been put back as it was, without the mark |
| `SimulationTest.ONCE_FAILED` | No seed is gone, and six more paths must be reached. `Faults` has five more kinds, and `SimWorkload` draws in another order | **Weakened in effect.** A seed now gives another history than the one that failed. Only scripted cases would keep those |
| `OperatorTrustTest`, retired hubs | Only the mark is gone | As strict |
| `ImportHistoryTest`, undo at a forked unit | The plain undo must exit with 2, and one with `--hub` must work. The whole answer is compared | Justified, though the first form would still fail: [the fix](bugs/undo-on-forked-unit-does-nothing.md) asks for a hub |
| `ImportHistoryTest`, others | One undo no longer takes back two sheets. A restored unit imports with `--hub`. The model also reruns commands | Justified: [an undo takes back one sheet](bugs/undo-takes-back-later-sheet.md), and a restored unit reads its log first |
| `DamagedLinksTest` | One mark is gone. One bound went from 35 to 25 s, and none rose | Stricter |
| `DisksTest` | An interrupted read must succeed | Justified: [interrupts](bugs/interrupt-kills-embedded-unit.md) |
| `DecideTest` | The honest decision that is then forged is written by another unit, so three are audited | As strict: the same reasons are demanded |
| `StaleProofTest` | The queued report is on another road, and the unit's hub is down | Justified: [the old case relied on a bug](bugs/go-over-own-queued-closure.md) |
| `RunningHubsTest`, `ReceiptSignerTest` | The hubs have met before the case begins | Justified: a new hub gives no receipt until then. The assertions are the same. Three of four hubs that start new are no longer tested here |
| `ExportIngestTest` | An export at a lone hub must exit with 3 | Justified: [provisional exports](bugs/provisional-export-exits-0.md). The code is still exact |
| `RosterCommandsTest` | The rival change goes in by the API | Justified: [`ingest` refuses it](bugs/ingest-of-rival-change-forks-roster.md) |
| `IntakeControlTest` | Four slow hubs of ten, not one, with the same bound | Justified: [the old case asserted a bug](bugs/one-thin-hub-throttles-backlog.md). Three are tested too |
| `BroadcastTest`, now `FanoutTest` | Checks whom a bundle is addressed to, not where it arrives | Justified: [the choice moved](bugs/healed-split-stops-saving.md) out of the transport. `SimLinks` dropped its copy of it |
| `SendWindowTest` | The largest record is never overdue while it moves; before, it had time by the fifth try | Stricter, at the same size and rate |
| `PacingTest` | One bound went from 1.2 to 1.15 | Stricter |
| `FailoverTest`, `DeliveryTest` | Cases were only added | As strict |
| `Conduit` | A dial may take four round trips, if that is over 10 s | Justified: a real handshake has 30 s. Beyond a round trip of 7.5 s the model is kinder than a real hub |
| `ChangeScanTest`, `RandomLogs` | The holdings have the roster's log, and two cases read at the roster that is held. More kinds of record and query are drawn | The same assertions. Those two cases no longer read under an older roster than the hub's, and the seeds give other logs |
| The judge, `SimHub` | A synced entry also counts as held if a branch has its size and root | As strict: the root binds the records. A check of what hubs show was added |
| `Load`, `TimedRun` | Load goes on until 2 s after the last lie | As strict: the checker already left out those 2 s in 0.2, and is unchanged |
| `launch/upgrade` | Split into two files, and run from 0.2 too | As strict for 0.1. From 0.2, one repeated id is left out, and an old `decide` must say no-go |
| `NetworkTest` | A stranger on the roster's line shows a forged head before it is refused | The same refusal, but no longer of a stranger who sends nothing there |
| `HandOverModel` | A disk is lost only while fewer than `f` are. A liar may also deny having settled | As strict within the budget. Beyond it there is a new story |
| `FloodedHubsTest` | Runs always, with seed 1 | Stricter |
| The checker's tests, `DecisionAuditTest`, `DispatchApiTest`, `AuditTest`, `RocksIndexTest`, `ForkLimitTest`, `PeerVersionsTest`, `ApiServerTest` | New arguments, shared set-up or more cases | As strict |
| `RequirementTest` | Judges by the latest rules, not version 2 | The same assertions. Whether version 2 keeps as much cover was not checked |
| J69, limits in the manual | Sizing now says that both runs missed, and the README lists it | The wording is mended. The limit of eight branches [stays open](bugs/j30-ninth-branch.md), with a test that is expected to fail |
| J70, `PortTest` | Still between 32 and 36 MiB | Not restored |
| J71, `LatencyGateTest` | Still 328, 455 and 1,100 ms | **Still weakened** |

**Not reached.** The commits behind J70 and J71, and the retired keys of J69. `launch/build`, and the helpers that moved to
`launch/upgrade/steps.mjs`. Added lines, which can soften a test's set-up too. Tests that were both added and changed since
0.2, other than the three named above.
