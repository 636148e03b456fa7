# A review of the tests that 0.4 changed

The reviewer wrote none of the changes. Each test that was deleted, and each line that was taken out of a test, from 0833b67e to 82bd49ae was read beside
its successor and the authors' accounts in `changed-tests-*.md`. Most successors are as strict or stricter. This page lists the rest.

## Scenarios that had been lost, and are back

| Scenario | What had happened | Now |
|---|---|---|
| A take during a count's read, at a unit that once dated a record ahead | The test passed because that record had been moved to another unit. Restored, it gave **100 for 40, with no doubt**, where 0.3 was right | Fixed. `OwnRecordsTest` has its old workload, and `CounterTest` a case |
| After undos at a forked unit, a report on another branch still contests the winner | The new model erased the mark of a contest before it compared, and another test had dropped its rival | Both demand it, in `ImportMishapsTest` |
| A clone's sum that is in doubt is at least the true one | Not checked | Checked |
| A whole carry keeps a doubt as well as a sum. A fork amid plain work raises none. One resolution leaves none in the whole kind | Carries were compared only on clean days, where restores never fork | `DepotModelTest`. A sum with a name conflict may change: seed 243 went from 98 to 105, in doubt before and after |
| The stock models played 3,000 days | 60, though the bugs were at seeds 758 and up | 400 of each of four kinds, and every seed that has failed |
| A name that an heir gave up gets no second carry | Called a rule of `carry`, and tested nowhere | `CarryTest` |
| The API's example of a take takes 100 | The new example of a cancel puts it back, so the test passed if neither did anything | `DispatchApiTest` checks between them |
| `import` on a full disk makes room and runs again | Only the refusal was tested | `BacklogOnFullDiskTest` |
| A page of doubts costs few cursor moves | Only a ratio was left | The ratio, and 300 moves, where 0.3 had 200 |

## Less strict, on purpose

These follow changes of the product that the changelog names. They are not equal to the old tests.

- Two units' sheets that share one key and amount were a sure sum. They are now in doubt, unless both are named or `--separate`.
- Fourteen valid files, and some in `RandomSheetsTest`, were read with no option. They are now refused until one is given.
- One `resolve` ended a doubt while a unit with a slow clock kept adding. That now takes `count --seen --time --rest-later`.
- Until the roster is at 0.4, an undo of a `set` import that hid a report, or of trimmed rows, is refused. 0.3 did both.
- A contested key gives a go if every candidate meets the requirement.

## Expected failures that ended with no fix

Each now asserts a limit in [the manual](../docs/reference/limits.md), or only the way around it. None should be counted as a bug that is closed.

| Old demand | What passes now |
|---|---|
| An outbox whose end is wiped says so | It says so to an app that gives `expect`. By itself it is silent |
| A counted delivery that is dated ahead stops a go | It is added again with no doubt, unless the count includes its name |
| So does a take by a slow clock during `resolve` | Only a count from a proof is tested. With none, the take is lost |
| A restored unit's ref does not take from a second kind | It takes, and the ref is in doubt |
| A late report that agrees leaves a road young | By `import` only |
| A read of a whole kind shows a report that 0.2 revived | No test |
| A hand-over that must wait holds up no revocation | Only if it is signed with `--hub` |
| A hand-over carries every branch. Reads are complete beside a liar with a unit's key | After an `ingest`. After a revocation |
| A unit saves past a gap, or as a ninth copy | After one `carry` |

## Accepted

| Change | Why |
|---|---|
| `LatencyGateTest`, 81 seeds in two rows | It was changed after it failed, so it needs a reason. No bound moved, the nine seeds are kept, and no seed may break a promise. By its author's figures, 0.3 fails a quarter to a third of other draws of nine. It passed when the reviewer ran it. It does not rule out that `peak` is 7 ms slower, and the other five rows can still fail by chance |
| `SigningTest` for the script `hand-over-guard-counts-lost-hubs` | The same hubs, losses and last save, and it demands the refusal that the script only allowed. It lacks the script's control, in which the two hubs are down and not lost. `aHandOverThatMustWait…` has that refusal |
| `SegmentFuzzTest`, version 4 for 3 | It is again the first unknown version |
| `TokensTest`, with a key file added | Every hub's folder has one. The assertions are the same |
| `launch/upgrade`, the console, the second checker | Messages, versions and a fifth unit changed. No assertion went, and five upgrade runs were added |
| `DepotTruth` leaves out rows that a cut-off excludes | The judge changed after seeds failed, but the old model did the same. So part of an import can count with no doubt, if a cut-off is lowered after a carry. The manual now says so |
| Two tests of named sheets give `--new-version` at a restored unit | The values are the same. The model gives it only after that refusal, and never with a hub |
| `DecideTest`, another question | Both lies still get a no-go, each for its own reason |
| `check` and `.ci/run` | Every test class matches a stage, and each old step is one. A stage that fails midway, is killed or is not found fails the run, as was tried. A new module would need a stage of its own |

## Still with no test

A second carry, beside a count, from an outbox that has been trimmed. `CarryTest` carries twice, from whole outboxes.
