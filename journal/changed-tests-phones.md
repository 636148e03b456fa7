# Tests that changed when phones came to contest keys

[The design](phones-contest-keys.md) replaces the doubt `hidden_report` between phones by a contested value, which every query shows.

| Old, in `PhonesTest` | New | Why |
|---|---|---|
| `aClosureOutlastsOlderReportsTheirEditsAndTheirLatePhotos` wanted `hidden_report` | The same steps and winners, contested | The dispute is now in the value |
| `anEditOrASlowClockThatDisagreesIsADoubtUntilALaterReport` wanted another phone's later-dated "open" to end the doubt | `…ContestsAKeyUntilItIsResolved` has a third phone send it, and wants the key contested in the query, the list and `decide` until `resolve` | The old expectation was [the wrong go](bugs/late-phone-ends-a-dispute.md) |
