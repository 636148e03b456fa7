# A test for each "every" and "never"

A review found that the manual said "every" and "never" where no test did. Each such sentence of [the guarantees](../spec/guarantees.md) now has a test with its name, and so do two from other pages.
For each, the code was spoilt behind a switch in the environment, so that one build served for all, and the test was seen to fail.

| The promise | Test | It failed when |
|---|---|---|
| Killing, pausing, cutting off or restarting costs time, never a right answer | `PromisesTest.killingPausingCuttingOffOrRestartingCostsTimeNeverARightAnswer`, new | `R` was one too small |
| A hub that just does not answer is never accused | `SamplingTest.aHubThatJustDoesNotAnswerIsRoutedAroundAndNeverAccused` | A timeout made a suspect |
| A frontier has an entry for every unit | `CompletenessTest.aFrontierHasAnEntryForEveryUnitOnItsRosterAndNoOther` | Any list of units would do |
| The hub holds every record at or below it on its own disk | `PromisesTest.aHubHoldsEveryRecordOfItsFrontierOnItsOwnDisk`, new | Unsynced records were held |
| It includes every record that was saved before t | `PromisesTest.aCompleteFrontierIncludesEverySavedRecordEvenWhenALiarHidesOne` | `R` was one too small |
| In a `complete` read every unit is accounted for | `CurrencyTest.aCompleteReadAccountsForEveryUnit`, new | The last unit needed no witnesses |
| Every answer names the unsaved records that it leaves out | `BacklogOnItsWayTest.everyAnswerNamesTheUnsavedRecordsThatItLeavesOut`, with nine more sorts of query | Plain answers had no such list, and when short ones had none |
| `complete` never waits for a confirmation | `PromisesTest.completeNeverWaitsForAConfirmation`, new | An open request made reads provisional |
| A confirmed frontier has every saved record, and a backlog holds up no confirmation | `ConfirmingTest.aBacklogHoldsUpNoConfirmationWhoseFrontierHasEverySavedRecord`, now with a saved record | The frontier had all that its hub held |
| `verify` shows every head | `CompletenessTest.verifyShowsThatEveryHeadIsItsOwnUnitsAndForThisCluster`, now for each unit | Only the first two were checked |
| A full audit shows that every record is there | `AuditTest.aFullAuditShowsThatEveryRecordIsThereUnaltered` | Roots were not compared |
| A lost hub counts again once it holds everything that `R` others list | `PromisesTest.aLostHubCountsAgainOnlyOnceItHoldsEverythingThatTheOthersList`, new | Their inventories alone were enough |
| One in doubt recovers once it holds all that every other hub has | `LossTest.aHubInDoubtRecoversOnceItHoldsAllThatEveryOtherHubHas` | That rule was taken out |
| Damaged records that `R` others lack were never saved, and are given up | `StandingTest.aHubGivesUpDamagedRecordsOnceItKnowsThatTheyWereNeverSaved` | They were given up unasked |
| Hubs keep every branch, and hiding one changes the root | `PromisesTest.hubsKeepEveryBranchAsItsOwnEntrySoHidingOneChangesTheRoot`, new | The root ignored the entries. Dropping a branch was not tried |
| A hand-over fetches everything in the inventories, also past a cut-off | `HandOverTest.aHandOverFetchesEverythingInTheInventoriesEvenPastACutOff` | It stopped at cut-offs |
| Present hubs call every retired hub in turn, for good | `RosterExchangeTest.presentHubsCallEveryRetiredHubInTurnForGood` | Each call was drawn afresh |
| Every later proof, answer, status and decision says that a change was forced | `StaleProofTest.everyLaterProofAnswerStatusAndDecisionSaysThatAChangeWasForced`, with 18 more commands | `status` left it out |
| Every hub shows the same records as `denied` | `GrantCommandsTest.everyHubShowsTheSameRecordsAsDeniedAndTheyChangeNoValue`, new | The index ignored grants |
| Every queue that a peer or a unit can fill is bounded in bytes | `BoundedQueuesTest`, new | Each of three bounds was lifted. The hub then held 108, 109 and 90 MB |
| So is every queue that a reader can fill | `SlowReadersTest.everyQueueThatAReaderCanFillIsBoundedInBytesAndFreedWhenItGoes` | No lease was refused |
| No protection is ever taken off | `RosterTest.noProtectionIsEverTakenOff`, new. `RecoveryModelTest` and `SealedKindsTest` have recoveries and forks | A sealed kind could be made erasable |

None of the promises turned out false. One was loose: a later `--clear` can name more fields, which later records then show. The reference now says so.

## What the spoiling taught

- **I first gave the promise on queues to `ExtremeMessagesTest`,** which sends every type of message and weighs the hub. It passed with the bound on runs beyond a gap lifted, and with that on requests to confirm. Twelve copies of one
  message fill nothing. `BoundedQueuesTest` sends 108 MB of sound, different messages that all have to wait, and demands a lower bound too, so that it cannot pass because they were dropped at the door.
- **"Every queue" is still more than its tests.** They fill four queues, and `UnsentMemoryTest`, `UnitMemoryTest`, `PartialRecordsTest` and `InboxTest` fill others. Those of attachments and sampling were only read, and have bounds in bytes.
  Some, such as `RoutedMail`, count messages, and are bounded in bytes only by the largest frame.
- The test of branches first passed with a root that ignored its entries, since it compared a root that the hub had cached with one that was worked out. It now works out both.

## Tests that had become weaker

These were read by someone who had not changed them.

| Test | Finding | Now |
|---|---|---|
| `WorkbooksTest`, from 4a2463d3 to 079d303f | Its writer moved to a file of its own, and one test lost its mark of failure. No assertion changed | As it was |
| `Convergence`, in the same range | It settles once more before it waits for retired hubs, as it does after any other forced change. That wait's limit is the same, though it starts later, and settling has a limit of its own | Sound |
| `oneFileAtTwoUnitsCountsOnce` | Its ticks had been blanked to hide [a real loss](bugs/column-of-ticks-doubts-one-ledger.md) | The old story is back, and passes since that was fixed |
| `anImportKeepsNoPlainHashOfARow` | It checked one field | It forbids any list of numbers again, but for `some_loads`. A new test shows that this list is the same whatever the hidden cells say |
| `thatDoubtStopsATruckAndIsInTheKeysProof` | It no longer played level 0.5 | `UnmatchedIdAtLevel05Test` has every old assertion, at that level |
| `MirrorModelTest` | Time could go back whenever an edition had more records | That stays, since [slow clocks must not freeze a mirror](bugs/slow-hub-does-not-renew-mirror.md). But each edition must now have all that was saved before the latest time that any has shown, which is what the old rule was for |
| `HubClientTest.aLongQuestionIsAwaitedWhileItsHubAnswersOthers` | It outlasted under two timeouts, where it had five | Five again. A new test has the cap of twenty, and failed when that was forty |
