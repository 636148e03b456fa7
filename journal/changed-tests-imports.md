# Tests of importing that changed with sheets

The tests in `cli/table` and `CarriedImportsTest` mostly started real clusters. Their scenarios are now in `client`'s package
`muster.client.sheet`, with real outboxes in memory and `Merge` in place of hubs. Six cases with real hubs remain in `cli`'s `ImportTest`.
The new cases also demand that no key is in doubt, unless they say otherwise.

## Moved with the same demands

A test that is not named below has its old name.

| Old class | Now in |
|---|---|
| `CheckedRowsTest`, `RandomSheetsTest` | The same names |
| `ImportTest`: refusals, numbers, totals, features | The tables of `CheckedRowsTest` |
| `ImportTest`, `SameRowsTest`, `ImportHistoryTest`: sums and logs | `UnnamedImportsTest` |
| The same: `set` | `ImportedReportsTest` |
| The same, `PartOfTheLogTest` and `CarriedImportsTest`: kills, restores, forks and carries | `ImportMishapsTest` |
| The same: imports of earlier releases, and notes that were made from the log | `OldImportsTest` |

| Old test | New test |
|---|---|
| `ImportTest.noPartOfACorrectionCountsBothVersions` | `NamedSheetsTest.noPartOfACorrectionCountsBothVersionsOrNeither`, at every length of the log |
| `anOldSheetDoesNotHideAReportThatWasAppended` | `anOldSheetNeitherHidesNorAgesALaterReport` |
| `aFileThatIsEditedAfterItsImportWasCutShortCountsOnce` | `aFileThatHasGrownIsRefusedUnlessItReplacesItsEarlierSelf[true]` |
| `anImportThatWasCutShortAfterItsAppend…`, `PartOfTheLogTest.anImportThatWasKilledAfterItsAppend…` | `anImportThatWasKilledAfterItsAppendIsFoundWhereverItLanded` |
| `undoingAnImportBringsBack…`, `aRowThatAnUndoBroughtBackGoesWithItsOwnImport` | `undoingImportsBringsBackWhatTheUnitHadSaid` |
| `aLedgerThatHasGrownIsKnownThoughItsTimesAreReadOtherwise` | A row of `anotherVersionOfAFileIsRefusedUnderAnyName` |
| `soIsOneWhoseNoteWasMadeFromTheLog`, `andOneWhoseDatesWereMisread` | `OldImportsTest.aLedgerThatHasGrownIsKnown…` |
| `aFileThatAnEarlierReleaseReadOtherwise…`, `…ThoughItsNoteIsLost` | `aFileThatWasReadOtherwiseDoesNotCountAgainUnderSeparate` |
| `aRefetchedFileIsNotWrittenAtAUnitThatKnows…`, `aRestoreIsRememberedAfterItsHoleIsTrimmed` | `aRestoredUnitReadsItsLogOnceBeforeItImportsAgain` |
| `afterAnUnnoticedRestoreAnEqualLoadHasIdsOfItsOwn…` | `rowsThatComeAgainCountJustIfTheyAreAnotherLoad[cloned]`, by sums and not ids |
| `andAsksForAHubIfItIsGivenAnIdThatItSkipped` | `aRestoredUnitCorrectsOnlyWithAHubAndThenTheLatestVersion` |
| `rowsThatWereLostWithTheOutbox…`, `withAHubAnImportThatWasLost…`, `aCorrectionThatNeverReachedTheLogIsForgotten` | `notesOfRecordsThatWereLostWithTheOutboxAreNotBelieved` and `aCorrectionThatIsCutShortAnywhereCountsWholeOrNotAtAll`. To undo what was never written is now refused |
| `aLostBookIsMadeAgainFromTheLog`, `neitherADryRunNorARerun…` | `notesThatAreLostOrRottenAreMadeAgainFromTheLog`, and the dry run in `aRestoredUnitReadsItsLogOnce…` |
| `aNewSheetIsHeardInPlaceOfOneWithTheSameRows` | `aNewSheetClosesARoadThatAnAppendOpened[replacing]` |
| `sheetsThatWereCopiedTogether…` | `theLastOfSomeSheetsOfOneTimeWins…` |
| `butNotWithAnotherThatHasTheSameRow` | `aRowStaysWhenAnotherImportThatHasItGoes` |
| The three tests of a standing sheet that replaces others | `aSheetThatStandsMayReplaceOthersInAnyOrderAndIsStillOneImport` |
| `norWithNoHubOneThatAnotherUnitWithdrew`, `norDoesTheUndoOfTheNextSheet` | `anUndoBringsBackNoReportThatWasWithdrawn` |
| `aRetryOfATrimmedRecordIsNotTheLastWord`, `whatMayBeARetryOfASkippedRecord…` | `norARetryOfARecordThatTheOutboxLacks` |
| `aSplitImportIsKnownThoughItsCarriedRowsAreCorrected` | `aSplitImportHoldsUpOnlySheetsThatAreLikeIt` |
| The five tests of a copy at another unit | `aReworkedCopyAtAnotherUnitIsInDoubt` |
| `anUndoPrefersTheImportOfItsRowsToAnEarlierReleasesOfItsFile` | Part of `anImportOfAnEarlierReleaseIsUndoneThoughItsFileIsNowRefused` |
| `anUndoTakesBackRowsThatAnotherBranchRepeats`, `andRowsThatItHadFirst`, `butThoseAreInDoubt` | `anUndoTakesBackTheRowsOfABranchThatNoHubHasShown` |
| `anImportWritesTheSameRecordsBeforeAndAfterAnotherBranchsUndo` | `anImportBesideAnotherBranchsUndoOfItIsInDoubt…` |
| `CarriedImportsTest`: three tests of what an undo brings back, and `aSheetWithNoTimes…` | `theUndoOfACarriedCorrectionBringsBackWhatItsFirstVersionHid`, `aReportInTheOldLogIsNotHiddenByItsHeir` |
| `UndoOnBranchesTest` | `theLatestReportThatWasNotTakenBackWinsOnEveryBranch` |

## Changed demands

| Old test | Now | Why |
|---|---|---|
| Nine valid cells of several lines were taken with no option, as were the notes of `RandomSheetsTest` | Refused, and taken with `--multiline` | [Each has the bytes of lost rows](asking-about-files.md) |
| Five sheets with a row of `total` damage were taken | Refused, and taken with `--totals keep` or `--totals-at` | The same, of a stale subtotal |
| Two sheets whose totals are gathered or come first were refused under `--totals skip` | They give the right rows | Their amounts prove it |
| `twoSheetsOfRoundAmountsThatAgreeInOneAreInNoDoubt`, `sheetsThatShareOnlyZerosAndAFewRows…` | In doubt, unless both are `--separate` or named. Zeros alone are still no doubt | [One shared amount is all that a reworked copy keeps](sheets.md) |
| `anImportThatWasTrimmed…IsUndoneOnlyWithAHub` | It needs no hub | An undo reads no rows |
| `norDoesOneOfWhichTheUnitHasLostItsNote` demanded a refusal | Nothing changes | The log now names the file |
| `aSheetWhoseReplacementWasUndone…`: the second file was refused | It is reported as replaced, and nothing is written | Its sheet has a version again |
| `aReplacementThatTheFirstReleaseMade…`, `soIsOneOfReportsThatHadNoTimes`, `ifTheyHadTimes…` named the successor | The refusal lists the imports that stand | The records of 0.1 do not name a successor, and the importer no longer infers one |
| `OwnRecordsTest.aLateReportThatAgrees…`, expected to fail | The late report comes by `import`, and passes | [By `append` it is a limit](bugs/late-sheet-ages-set-key.md) |

## Gone with their code

| Old test | Why |
|---|---|
| `RowMarkTest` | Cells are no longer compared across units, so their spelling cannot matter |
| `anUndoNoticesRowsThatAreTrimmedWhileItRuns`, `anOppositeIsAsOldAsItsRowAndIsNotMadeFromARottenCopy` | There is no copy, and no opposite. Before the upgrade, `andASumIsCorrectedAndUndoneByOpposites` checks their time, and `whatVersionOneCannotSayWaitsForTheUpgrade` trimmed rows |
| `theBookAsksForRoomIfACopyOrANoteIsRefused` | `aFullDiskRefusesAnImportWhole` checks the refusal, and `BacklogOnFullDiskTest.andSoDoesAnImport` that the command makes room |
| `DoubtRulesTest.andAReadOfItsWholeKindSaysSo`, expected to fail | Those rules are frozen. [It is a limit with a scan](bugs/undo-of-02-revived-a-report.md) |
| The second carry in `aNewNameChangesNothing…` | That is a rule of `carry`. The undo after a renaming is in `aRenamedHeirStillKnowsItsImport` |

## Shared scripts

| Script | What changed | In the repo |
|---|---|---|
| `imports/undo-trusts-rotten-copy` | No verdict: it looks for `imports/ID.records`, and no copy is kept. An undo has no amounts to get wrong | `notesThatAreLostOrRottenAreMadeAgainFromTheLog` rots the one file that is kept |
| `imports/killed-correction-counts-both` | Right, but it waits for `imports/ID.json` before it kills, and so kills nothing | `aCorrectionThatIsCutShortAnywhereCountsWholeOrNotAtAll` |
| `imports/import-doubles-sum` | Right, but the folder that it deletes no longer has the notes | `notesThatAreLostOrRottenAreMadeAgainFromTheLog` |

## When every edit against a later report came to be listed

These demanded that a changed row replace a later report unasked, which is [the bug](bugs/new-column-reopens-road.md). Each now demands the list, and then the same values once it is accepted.

- `ImportedReportsTest`: `anotherWordOrFigureIsANewReportOnceAccepted`, `aSkippedRowStaysOutWithNoHubThoughItsReportWasDropped`, `aRowThatCannotBeComparedIsNeverSkipped` and `theNewerOfARowAndAReportWinsWhateverWasSkipped`.
- `ProtectedImportsTest.aChangedRowReplacesALaterReportOnlyIfAccepted`. The last step of `aStaleRowIsSkippedAgainAndAgainWithNoHashOfItsValue` accepts its list.
- `AwayUnitTest.aChangedRowReplacesALaterReportIfAcceptedAndAnUnchangedOneIsSkipped`, and `alsoAtAUnitThatMayNotReadTheKind`, which was expected to fail.

`NamedSheetsTest.soIsOneOfALedgerThatAnotherUnitImported` was expected to fail. It now gives `--hub`, without which [no rule can pass it](bugs/brought-forward-counts-twice.md).

## When the importer was [made smaller](a-smaller-importer.md)

Each of these took a file on a guess, and now demands a refusal that names the way out.

- `CheckedRowsTest`: two files whose key is its column's heading moved from the ordinary ones to the unclear ones.
- `ImportedReportsTest.aRetryWithNoTimeHidesNoLaterReport`: a report on another key now refuses the retry too.

## When [reports of one day](bugs/reports-of-one-day-ordered-by-guess.md) came to be listed

Three tests of `ImportedReportsTest` set their scene with a second file that contradicts the first on the same date. They now accept that file's list, and assert what they did before: `norDoesAnyOtherEditOfItsOwnRow`, `norDoesADatedRowThatIsOnlyWrittenAgain` and `aRoadClosesTwiceOnOneDateUnderSeparate`.
