# Tests that changed when phones came to contest keys

[The design](phones-contest-keys.md) replaces the doubt `hidden_report` between phones by a contested value, which every query shows.

| Old, in `PhonesTest` | New | Why |
|---|---|---|
| `aClosureOutlastsOlderReportsTheirEditsAndTheirLatePhotos` wanted `hidden_report` | The same steps and winners, contested | The dispute is now in the value |
| `anEditOrASlowClockThatDisagreesIsADoubtUntilALaterReport` wanted another phone's later-dated "open" to end the doubt | `…ContestsAKeyUntilItIsResolved` has a third phone send it, and wants the key contested in the query, the list and `decide` until `resolve` | The old expectation was [the wrong go](bugs/late-phone-ends-a-dispute.md) |

With [notes from the log](notes-from-the-log.md):

- `PhoneReportsModelTest` now drives `Submissions`, with 60 and 15 seeds in place of 200 and 50, since each story uses real files. It has any number of unsent edits, so it
  accepts a phone's latest report as the subject of a doubt, as well as a candidate. `SubmissionsTest` has cases in which a later report must leave no doubt.
- `FormRulesTest.aRecordHasThePhonesTimeUnlessThatIsInTheFuture` asks `Original` for the same two times, since a fact no longer has a derived one.
- `FormRulesTest.aChangedFormIsReadAgainAndABrokenOneIsNamedOnceWhileTheLastServes` compares the forms on offer, since a folder now also lists its problems.
