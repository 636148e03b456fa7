# Tests that changed since 0.2

An independent review read the removed and altered lines of existing tests, from f41f734 to 7bba93e5. The verdicts come
from reading the changes and the journal. No test was run against an undone fix.

| Test or row | What changed | Verdict and why |
|---|---|---|
| `OperatorTrustTest`, forced change with lost hubs | The case that was expected to fail was deleted with the fix | **Weakened.** `HandOverTest` has the story in the simulator, but not through the commands and real disks. The case has since been put back as it was, without the mark |
| `SimulationTest.ONCE_FAILED` | No seed is gone, and six more paths must be reached. `Faults` has five more kinds, and `SimWorkload` draws in another order | **Weakened in effect.** A seed now gives another history than the one that failed. Only scripted cases keep those: see [the list](#the-seeds-that-once-failed) |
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
| J68, the judge | A proof whose evidence is from before hubs met after a forced change owes only the records that were safe | Justified. At 16052c4 without the excuse, seed 83927 fails on a record saved at 6 s, whose loss was declared at 21 s. C14 exempts that. At 1da3a062 that seed and 1 to 200 pass without the excuse, so they no longer test it. The 100,000 seeds were not run again |
| J70, `PortTest` | Still between 32 and 36 MiB | Justified: the port drops these packets past 32 MiB, so a lower bound of 36 was wrong. Both limits are the port's own. Without the check at 32 the test fails. It can pass without the check at 36, so that has a case of its own, which fails without it |
| J71, `LatencyGateTest` | Still 328, 455 and 1,100 ms | **Weakened.** The bounds have since been put back to 300, 450 and 1,000 ms, and the medians are 289, 431 and 995. They are still on the median of nine seeds, of which four are over each bound |
| J75, CI | Not run on two cores; not every new test seen to fail on 0.1 | **Partly done.** All tests of `transport`, `protocol` and the timed simulator, and the cases named below, passed on two cores. The whole of CI has run only on 32. No test of 0.2 was run on 0.1, but those of this release [were run without their fixes](#tests-that-had-never-been-seen-to-fail) |
| J67, `FloodedHubsTest` | It was outside CI | Mended: it always runs |
| J76, tests outside CI | Fuzzing, the upgrade, and tests that lack their files | The upgrade runs in CI, and `./check` names each test that was skipped. Fuzzing still needs `JAZZER_FUZZ=1`: [one run of all five](bugs/largest-mark-overflows.md) found a bug |

**Not reached.** The commits behind J71, and the retired keys of J69. `launch/build`, and the helpers that moved to
`launch/upgrade/steps.mjs`. Added lines, which can soften a test's set-up too. Tests that were both added and changed since
0.2, other than the three named above.

## From f6152732 to f52000f9

A second independent review read every changed or deleted test, with its added lines. None is weaker.

| Test | What changed | Verdict and why |
|---|---|---|
| `FloodedHubsTest` | A burst ends by closing the link as well as the socket | As strict: [the hang was the test's](bugs/flood-test-hangs.md). Messages, seed, rounds and assertions are the same |
| Every Java test | A limit of 15 minutes | Stricter. The slowest case took 107 s. The limit interrupts the test's thread, so it ends no wait that ignores interrupts |
| `ListingCheck` | An inventory may shrink after a hub's own new loss notice, until it settles after a forced change | Justified: [the notice voids its receipts](bugs/give-up-waits-for-rotten-record.md), as when it is lost. Seeds 1 to 200 pass without the excuse. `Judge` and `Faults` are unchanged |
| `IndexTest`, undone import | Asks for the doubts of three pages of ten rows, not of the whole kind | Justified: [that is what a read now asks](bugs/undone-import-slows-kind.md). The data and the bound are the same. The doubts of a whole kind still visit each key |
| `ExportIngestTest`, fork behind a longer entry | `--since` is given a proof, not an export | Justified: [after an export the log comes whole](bugs/export-chain-drops-shorter-branch.md), which `BackupTest` checks. The same refusal is demanded |
| `ExportIngestTest`, later holder; `OutboxModelTest` | One more record is kept, or expected | As strict: a carry now begins with a mark, and the model compares it exactly |
| `DoubtRulesTest` | Four marks are gone. One correction is worked out under the revocation | Justified: [that is what `resolve` writes](bugs/raised-cut-off-doubles-resolved-sum.md). It must also be in no doubt before the cut-off moves |
| `DoubtsTest`, late waybill | The mark is gone, and the -80 has a take's id | As strict: it passes without the id too |
| `CheckedRowsTest` | Three marks are gone. Rows are read from `CheckedRows`, not from its spool | Stricter: no case is gone |
| `KnownLimitsTest`, `ForkLimitTest` | The liar's case moved, and lost its mark | Stricter: the same 16 branches and 30 s. A liar that goes on is [expected to fail](bugs/j42-liar-uses-up-fork-quotas.md) |
| `OwnBranchTest` | Deleted with its class | Justified: `UndoOnBranchesTest` checks the winners of random forks against a model |
| `OperatorTrustTest`, lost hubs | Waits for two lost hubs, not for one sound one | As strict: the same state and the same refusal |
| `OnAFreshCluster` | One set-up for the administrator's tests | As strict: each starts the same hubs as before |
| `RandomLogs` | Some queries ask for a take's id, or for the newest record of any sort | As strict: the draws are the same in number and order |
| `CompactionTest`, `OutboxTest`, `ImportHistoryTest` | More is asserted, or a mark is gone | Stricter |
| `DamagedLinksTest`, `DeclaredLossTest`, `ChangeScanTest`, `FollowerModelTest`, `StockModelTest`, `PartOfTheLogTest` and the rest | New arguments, shared steps or more cases | As strict |

Thirteen new or changed classes of `cli`, with 102 cases, were run once on two cores, and none failed. No new wait is without an end.
No fix in this range was undone to see its test fail.

## The seeds that once failed

A seed's history depends on all of the protocol's timing, so no seed can be made to give its old history again. `SimulationTest` keeps them as 58 more seeds.
Each fault of the product that [the simulator's journal](simulator.md) or [the hand-over's](hand-over.md) ties to a seed has a scripted test. They were matched by reading, and no fix was undone.

| Seeds | Test |
|---|---|
| 58 | `StandingTest.aHubGivesUpDamagedRecordsOnceItKnowsThatTheyWereNeverSaved` |
| 90968 and 23 more | `RetirementTest.recordsThatAForcedChangeLeftBehindAreFetchedSoThatTheirUnitCanGoOn` |
| 8423, 52091 | `SavingTest.receiptsThatCameBeforeTheirRosterSaveOnceItComes` |
| 54317 | `StandingTest.aHubThatGivesUpRecordsStartsItsReportsToRetiredHubsAfresh` |
| 41484 | `LossTest.lateWordOfAnEarlierLossDoesNotCostTheLastSoundHub` |
| 1526, 2292 | `PullSourceTest.aDeclinedLogIsAskedForAgainOnAClockThatIsBelowZero` |
| 9057 | `HandOverTest.aChangeThatWasForcedBeforeDoesNotSpeakForWhatAForkUndoes` |

The causes of 43, 65, 88, 212, 217, 298, 370, 1785 and 1798 were not recorded. The others were faults of the simulator or its judge.

## Tests of links, after d230d364

| Test | What changed | Why |
|---|---|---|
| `DamagedLinksTest`, two regions of four | The case with two partitions is now two cases with one each | A scenario has one partition at a time, so only the second was ever in force. That case is kept, and the first is new |
| `SamplingRig` | A peer with a path also has a load | A path with no load means a peer that is not answering, which is no longer asked for records |
| `PeerSharesTest` | The case of four liars lost its mark | [It is fixed](bugs/j44-liars-spend-an-honest-share.md), and the test demands more |

## From d230d364 to 445988dd

A third independent review read every changed or deleted line of a test, with its added lines. One test is weaker. `Judge` and `Faults` are unchanged.

| Test | What changed | Verdict and why |
|---|---|---|
| `ImportTest`, a cell that could be rows | `rice,oil,salt` became `rice,2,salt`. `CheckedRowsTest` demanded that the first is read | **Weakened,** with the product, and [since restored](bugs/stray-quote-swallows-row-with-no-amount.md) with it. The two rows of `CheckedRowsTest` now demand a refusal |
| `CheckedRowsTest`, inch mark | The mark is gone, and a refusal is demanded. Another case is expected to fail | Stricter. The new case has the bytes of a valid file, so it can never pass |
| `DispatchModelTest` | After a count that missed a queued delivery, it demands a no-go, resolves, and then demands the old verdict | Justified: [those logs are the bug's](time-of-a-count.md). Seeds and draws are the same. It costs a `resolve` on a right sum |
| `StockModelTest` | A count includes other units' queued records, and records have times | Stricter, though a seed now gives another history |
| `CarriedStockModelTest` | Two marks and the excuse for nameless versions are gone. Units are restored, and a count finds every unit's records | Stricter. A restore [may fall inside a carry](bugs/restore-cuts-carry-short.md) too |
| `DoubtRulesTest`, third import | The import has a sample | Justified: [this release writes one](bugs/old-resolve-corrected-twice.md). The old form was run, and its last case now has a doubt on a right sum. A sample [has since ceased to be enough](bugs/old-resolve-at-new-hub-corrected-twice.md) |
| `DoubtRulesTest`, others; `OutboxModelTest`; `ExportIngestTest` | A carry marks its first copy and has no record of its own, so one record fewer is kept. Two marks are gone | As strict: the same doubts, records and refusal |
| `CarriedSumsTest`, `RandomLogs`, `NaiveMergeTest` | Times, old takes and restatements are drawn too | Stricter. The first two now draw other histories from the same seeds |
| `NaiveMerge` | A restatement is superseded with its original | Justified: [that is the new rule](bugs/undo-revives-report-that-another-unit-withdrew.md). It shares the product's parser, so it cannot check that |
| `ImportHistoryTest`, `PartOfTheLogTest` | A mark is gone, with the case that wanted a doubt for that bug. A restatement must name its original | Stricter: the right value is demanded |
| `OperatorTrustTest`, new hub | The mark is gone. It stops h0, and no longer waits for the new hub to link. A save has 60 s, not 5 | Justified: [only the bug lets it link](bugs/new-hub-publishes-unchecked-change.md). The refusal and the old epoch are now demanded |
| `OperatorTrustTest`, wiped hub | The mark is gone. It waits for a `join`, where it opened a socket once | As strict: more must work, but it may take time |
| `SamplingTest`, two branches | The shorter branch's columns are lost too | Justified: [every branch now has columns](bugs/overtaking-branch-never-coded.md), so the record would not be lost otherwise |
| `SampleTest`, damaged column | Each listed stripe is read before the list must be empty | Justified: a file is dropped when it is read. No damaged column may be returned, as before |
| `LatencyGateTest` | Three bounds are back at 300, 450 and 1,000 ms | Stricter. The last has 5 ms to spare, in virtual time |
| `DamagedLinksTest`, `SamplingRig`, `PeerSharesTest` | As in the table above | As strict, justified and stricter, in that order |
| `RandomSheetsTest`, `PortTest`, `RowMarkTest`, `MemoryColumnStore`, `UnitRig` and the rest | New arguments, shared steps or more cases | As strict |

One new wait had no end at 445988dd: the console's test of an old roll call waits for a request, and `node --test` was given no limit.
New files of tests were only searched for waits, clocks and unseeded draws. No fix in this range was undone to see its test fail.

## From 445988dd to bb20bcd4

A fourth independent review read every changed line of a test. None was deleted.

| Test | What changed | Verdict and why |
|---|---|---|
| `OwnRecordsTest`, a late report that agrees | It is marked as expected to fail | The mark is justified: [its fix gave a wrong go](bugs/mended-date-still-gives-go.md), and was undone. **Weakened** all the same, since its second half, that a superseded report dates nothing, no longer ran. That is now `aSupersededReportDoesNotDateARoad` |
| The console, an old roll call | A limit of 120 s | Stricter: it had none |
| `OwnRecordsTest`, `SameRowsTest` | Three new cases | As strict |

All 20 tests that were expected to fail at bb20bcd4 were run without their marks. Each failed in the way that its journal file gives, and none in its set-up.

The JavaScript tests now have limits too: 10 minutes for a command, and 20 for a file, or 30 in an upgrade.

## After bb20bcd4

A fifth independent review read every changed or deleted line of a test, and what was added to existing cases. It ran none of them. One was weaker, and is mended.

| Test | What changed | Verdict and why |
|---|---|---|
| `PortTest` | The whole last round is sent again, not only its first message | As strict, in the form that the review asked for. [The old message could be a repeat](bugs/port-test-repeats-a-message.md) |
| `VerdictsTest.aHubThatCannotReadItsPeersInventoriesCallsNothingLost` | The asker's pulls are also lost | It kept a hub on an old roster by [a bug](bugs/full-retired-hubs-prove-stale.md) that is now fixed. Its assertions and timing are the same |
| `SameRowsTest`, refetched file | The case that was expected to fail wanted the same ids at a new unit. Now a restored unit must refuse | Justified: [equal ids would lose a second load](bugs/separate-then-restore-doubles.md). `ImportHistoryTest` checks the sums at a restored unit and at a clone, where one that is too high must be in doubt |
| `SameRowsTest`, equal load | Its unit no longer knows of the restore | Justified: one that knows must now ask a hub first. The assertions are the same |
| `OwnRecordsTest`, slow clock | The unit has a slow clock, where its records were only backdated. The doubt must come at 1 ms, not 61 s | Justified: [the old case asserted a bug](bugs/late-waybills-backdate-count.md), and now demands a no-go as a case of its own. The second half is stricter |
| `DoubtRulesTest`, a correction of 0.2 | One case demands a doubt where it demanded none | Justified: [those logs are the bug's](bugs/old-resolve-at-new-hub-corrected-twice.md). It costs a `resolve` on a right sum. A new case keeps the rule where the order is known |
| `ImportTest`, `CheckedRowsTest` | `rice,oil,salt` is back, and two files that had to be read must be refused | Stricter about lost rows. Those two valid files now need `--multiline` |
| `CarriedStockModelTest`, `StockModelTest` | A restore may fall inside a carry, and the unit that resolves may have forked | Stricter, with the same seeds and steps |
| `UndoOnBranchesTest`, `RequirementTest` | More is asserted, or a mark is gone | Stricter |
| `NaiveMerge` | A restatement follows its original through any number of links, and across units | Justified: [that is the new rule](bugs/carry-revives-restated-report.md) |
| The JavaScript tests, `.ci/try-package` | Limits on time | Stricter: they had none |
| `CarriedLogTest`, `CarriedSumsTest`, `RandomLogs`, `SamplingRig`, `ExportIngestTest` and the rest | New arguments, shared steps or more cases | As strict, with the same draws |

## Tests that had never been seen to fail

The journal files of 69 fixes said that their tests had not been run without the fix. Each test was compiled at the commit that added it, and run on the product's
classes from before the fix. Where it calls what the fix added, the deciding line of the fix was taken out instead.

| Outcome | Fixes |
|---|---|
| A test fails, on what the bug broke | 68 |
| Not shown, since the test does not link with the old classes | [killed-import-cannot-be-undone](bugs/killed-import-cannot-be-undone.md) |

Two tests fail only by hanging, and one by a broken pipe. Those three were also run with their fixes, and pass. Two that stand beside a failing one pass without the fix too:
`ExportIngestTest.aCopyOfTheSuccessorFromBeforeTheCarryCannotCarryAgain` and `DamagedLinksTest.oneThinHubDoesNotSetThePace`.
