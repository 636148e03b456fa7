# Changed tests of catching up and of faults

| Test | Old | New | Why |
|---|---|---|---|
| `HandOverTest.hubsWhoseEnrolmentIsUndoneAreToldAndTheirRecordsFetched` | Waited for the record and the roster with no call to former hubs | Once the record is fetched, hub 0 calls its former hubs, and the same is awaited | Real hubs and the seeded simulator make that call. Without it the test passed only if the dropped hub pulled the roster before its link ended, which one seed of four did not. Six of six now pass |
| The history checker's `not_saved` | Demanded a save of every unit | Only of those that wrote in the run | [The others never ask](bugs/unsaved-preload-called-not-saved.md) |
| `DamagedLinksTest`, a lost push and a healed route | One seed | That seed and more | Each passed by luck |
| `CatchUpTest`, a satellite link | 1.7 times the least | 1.55 | It got quicker |
