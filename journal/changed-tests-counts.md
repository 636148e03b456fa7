# Tests that counts and copies replaced

`CounterTest`, `ResolverTest`, `CancellationTest`, `CarryTest` and `DepotModelTest` are in `client`, and run the real outbox, checker and merge with no hubs.
Where an old test made a doubt with hand-written import ids, so that `resolve` would accept the sum, the new one needs none.

| Old | New | What differs, and why |
|---|---|---|
| `RequirementTest.aContestedKeyMeetsNothingEvenIfEveryCandidateWould` | `aContestedKeyMeetsWhatEveryCandidateMeets` | [The rule changed](requirements-on-contested-keys.md). Version 3 is still asserted |
| `StockModelTest`, `CarriedStockModelTest` | `DepotModelTest` | They drove classes that are gone, with hand-written imports and takes. The new one has each of their events, through the real code |
| `CarriedStockModelTest.aWholeCarryAtAnyCutOff…`, `aRevocationThatKeepsEveryRecord…`, `StockModelTest.cleanDataIsNeverInDoubt` | `DepotModelTest.cleanNamedWork…` | Carries are at any cut-off. A restore there is flushed, as the manual says |
| `CarriedStockModelTest.aReplacedSheetCountsOnce…`, `recordsThatAreGivenBackAfterAResolution…` | `DepotModelTest.whateverHappens…` | Moved cut-offs and losses are among its events |
| `CarriedCorrectionsTest.twoThatWereMadeInTurn…` | `CarryTest.countsThatWereMadeInTurn…` | |
| `CarriedCorrectionsTest.oneThatWasMadeBeforeTheCarry…`, `itStaysInDoubtAfterASecondCarry…` | `CarryTest.aCountBeforeTheCarryIsInDoubtOnlyIf…` | It carries twice. A count that covered the original is now right with no doubt. No start of a log need be read |
| `CarriedLogTest.keepingOneRecord…`, `onlyAFirstCopyWithNoRoom…` | `CarryTest.aFullRecordHasOneCopy…` | There are no marks |
| `CarriedLogTest.aRestatementOfAnotherBranchsRow…` | `CarryTest.aReportThatAnotherUnitSuperseded…` | References are no longer rewritten. A restatement of 0.3 that names a row of a branch which is cut away is no longer tied to its twin |
| `DoubtRulesTest.anEditedSheetInThePlaceOfALostCopy…` (expected to fail) | `CarryTest.anEditedSheetInThePlaceOfALostCopy…`, `whatTakesThePlaceOfALostCopy…` | It tested 0.3's rules, which are frozen |
| `OwnRecordsTest.aResolutionDoesNotBuryAnUnseenLookAlike` | `ResolverTest.aResolutionBuriesNoUnseen…` | |
| `OwnRecordsTest.aSumIsCorrectedOnlyAsItWasSeen…`, `aRetryThatWasSeenVouches…`, `aWholeNumberSettlesASum…`, `aDoubledSumBesideAStocktake…` | `ResolverTest`, under like names | |
| `OwnRecordsTest.aDeliveryThatWaitedDuringACount…`, `butNotARetryThatCounts…`, `butAnImportOfThatTime…` | `CounterTest`, under like names | |
| `OwnRecordsTest.whatMovesWhileAResolutionWaits…` | The same, and in `CounterTest` and `ResolverTest` | An undo is no longer an addition |
| `OwnRecordsTest.aDoubtEndsThoughAUnitWithASlowClock…`, `alsoIfItsRecordsAreDatedBefore…` | `CounterTest.aDoubtEndsThough…` | It now takes `--time` and `--rest-later`, since [no clock may end a doubt by itself](counts.md#the-moment-of-a-count-with-no-proof) |
| `OwnRecordsTest.butLateWaybillsAreNoSign…`, `soDoesOneWhoseClockWasAhead` (expected to fail) | `CounterTest.aLateWaybillIsNoSign…`, `aWaybillThatTheCountIncludes…` | The second asserts the limit, and the way around it |
| `OwnRecordsTest.soDoesOneThatWaitedDuringACountOfTheReleaseBefore` (expected to fail) | `CounterTest.aSumThatAnEarlierReleaseResolved…` | |
| `OwnRecordsTest.soIsATakeOfThatTimeWhoseClockIsSlow` (expected to fail) | `CounterTest.aTakeByASlowClockDuringTheCounting…` | It counts from a proof. With none, the take is still taken for counted |
| `OwnRecordsTest.norFromAKindThatSuchATokenMayNotRead` (expected to fail) | `afterATakeFromAKindThatSuchATokenMayNotRead…` | It asserts the limit |
| `OldOutboxTest.aStrayFileBesideAnOldOutbox…` (expected to fail) | `queuedRecordsThatAStrayFilePassesOff…` | The records are sent, where the test wanted a refusal |
| `DeclaredLossTest.andStillSavesUnderItsKey`, `ForkLimitTest.aNinthCloneSavesToo` (expected to fail) | `RewriteTest` | It takes one command, [on purpose](copies.md#under-the-same-key) |
| `DoubtsTest`, `ProofFileDoubtsTest`, `DashboardTest`, `OwnRecordsTest`: lines with ids such as `take:1` | The same, through `saveInVersion1` | `append` gives such an id no meaning |

## Rival counts, and refs of several units

| Old | New | Why |
|---|---|---|
| `counts.txt`, "a unit corrects its count": the second count covered nothing | It covers the first, with the same expectations. The old shape is "two teams that count from one proof", which expects a doubt | [Another amount is a rival](bugs/second-team-hides-count.md) |
| `counts.txt`, "typed in after a newer one": `again` replaced `old` by its `covers` | It supersedes `old`, with the same expectation | The same |
| `Depot` skipped a second count from the same records | It writes it | Stricter |
| `CancellationTest.aRefOfSeveralUnitsIsCancelledOnlyAtOneOfThem` | `aRefOfSeveralUnitsIsCancelledOnlyForThoseThatAreNamed` has the refusal, now at every unit. `aCancellationThatIsSentAgainLeavesAnotherDepotsTruckAlone` has the take that stands | [The old result was the bug](bugs/cancel-leaves-take-of-same-ref.md) |
