# Tests that changed when phones came to contest keys

[The design](phones-contest-keys.md) replaces the doubt `hidden_report` between phones by a contested value, which every query shows.

| Old, in `PhonesTest` | New | Why |
|---|---|---|
| `aClosureOutlastsOlderReportsTheirEditsAndTheirLatePhotos` wanted `hidden_report` | The same steps and winners, contested | The dispute is now in the value |
| `anEditOrASlowClockThatDisagreesIsADoubtUntilALaterReport` wanted another phone's later-dated "open" to end the doubt | `…ContestsAKeyUntilItIsResolved` has a third phone send it, and wants the key contested in the query, the list and `decide` until `resolve` | The old expectation was [the wrong go](bugs/late-phone-ends-a-dispute.md) |

With [notes from the log](notes-from-the-log.md):

- `PhoneReportsModelTest` now drives `Submissions`. For a while it had 60 and 15 seeds in place of 200 and 50, no clock that is far ahead, and took a doubt in place of a candidate. All that is undone.
  Its orderly plot has the old model's steps and odds, and demands a candidate. Its free plot has 200 seeds more, with any number of unsent edits, and only there may a report be heard as a doubt.
  The further seeds found that a reused id got 201 if its protected report came from an earlier version, and had a file.
- `FormRulesTest.aRecordHasThePhonesTimeUnlessThatIsInTheFuture` asks `Original` for the same two times, since a fact no longer has a derived one.
- `FormRulesTest.aChangedFormIsReadAgainAndABrokenOneIsNamedOnceWhileTheLastServes` compares the forms on offer, since a folder now also lists its problems.
