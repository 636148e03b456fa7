# Fixtures in place of old builds

**Problem.** Every run of CI built 0.1, 0.2, 0.3 and 0.4.0 from the history, at about six CPU-minutes each, and had them write the same folders again. The upgrades were [the longest stage](quick-ci.md).
Each new release would add a build. And the code for old programs could not be deleted before something else showed that their data still opens.

| Option | Verdict |
|---|---|
| Cache the old builds | CI may get a new machine each time |
| Loose files, as `lab/src/test/fixtures` has for 0.1 and 0.2 | Git keeps neither modes nor times, and each hub has a reserve of 4 MB of zeros |
| **One archive for each story and release** | Chosen. There are 23, of 8 MB in all. Three of them are 7 MB, for five hubs with 3,000 records each |

Each test was cut where it first starts the new program. The part before is a story in `launch/upgrade/stories`, which `record.mjs` plays once with the old release. What the test remembered, such as answers
and passwords, is kept in the archive as `memo.json`. The story of one hub is now recorded for all five releases, and no longer for three.

- **Ports.** A roster names its hubs' ports and is signed, so a fixture cannot move. Each has ten ports of its own, and a test holds the last of them, so that two runs on a machine take turns.
- **Expiry.** Tokens that were made for 30 or 90 days are now made for a hundred years. Otherwise the tests would have begun to fail a month later.
- **A wrong guess** was that a unit or a hub would take an unpacked folder for a restored one, and that the tests would need other assertions. None did.

## Assertions that went

Most of them had a program older than 0.4.1 talk to a new one, which is now refused in the handshake. A review of the changed tests found four others, which held a fence of level 0.4 that 0.5 does not have.
Level 0.5 adds no version of record. So 0.4.1 can open a hub's folder at that level, where it is then only cut off, and can ingest its exports. A unit that has the level first need not wait.
And an authority's program of 0.4.1 can resolve a fork without carrying the level, which must then be turned on again.

| Test | What went | What stands for it |
|---|---|---|
| `history` | Clusters that mix 0.1 or 0.2 with this release; their commands at a new hub; going back to them | Going back is tested with 0.4.1 in `level`. Records that were only accepted or queued are in the fixture |
| `level` | Version 2 records at hubs of 0.3; its dispatchers under a grant | The same stories with 0.4.1, where they apply. `ReleaseGateTest` still holds that no such record is stored below level 0.4 |
| `protected` | That a new hub takes no weakly protected record from a unit of 0.4.0; a new unit at a hub of 0.4.0 | `outboxes` has what those units had queued, and shows that it is sent protected |

## The rest of CI

The lint ran before any test, since it is part of the compiler. It now has a folder of its own, and runs beside them.

Six of `cli`'s classes were run three ways at once, on a busy machine, one run each. All took 135 to 137 s, since they mostly wait.

| Test JVMs | CPU-seconds |
|---|---|
| As they were | 278 |
| The serial collector | 276 |
| That, and only the quick compiler | 195 |

So `cli`'s tests run with only the quick compiler, and the collector is left alone. The simulators' tests are hot, and keep both.
