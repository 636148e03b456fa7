# Making the programs smaller

The aim was to take 4,500 lines of main Java out of `cli`, `api`, `client`, `depot` and `hub`, with no change of behaviour. It was missed: 726 lines went, and none moved to the tests. The importer (`client.sheet` and `client.table`) has 10,827 lines, against 9,465 in release 0.5.0.

Lines are counted with `git ls-files '*/src/main/java/*.java' | xargs cat | wc -l`.

## What went

| Commit | Net lines | What |
|---|---|---|
| 8f908915 | -369 | Fallbacks for hubs of 0.4.1: the parameter `causes`, and four special answers to a missing route. One way each to wait for a future, read a unit's folder, report progress and write a new file. `Pace`, `ReadProgress` and `RosterReply`. Seven classes became records. |
| 21d068b8 | -357 | `SampledReads`, which forwarded every read in order to add to four, and the copy of `HubStatus` that it needed. Six dead methods. The serial numbers of exceptions, since nothing uses Java's serialization. Thirteen classes became records. |

## Why there was no more

- An analysis of the five modules for members that nothing calls found about 40 dead lines. It found 22 members that only tests call, nearly all of three lines, and many of them are the library's documented API.
- `duplicates` over their main sources finds 294 pairs that share six lines or more. Only 15 are the same to the letter. Most of the rest are runs of `@Option` fields, or constructors that assign their arguments.
- Reading found one or two lines in a hundred that could go in the command line, and fewer in the unit, the outbox, the phone gateway, the index and the store. Parts of the last two were not read.
- What the importer has gained since 0.5.0 is checks of bad input. [a-smaller-importer.md](a-smaller-importer.md) lists the earlier tries.

A cut of thousands of lines needs a feature to go, or a promise about old data.

## Tried or weighed, and kept

| What | Why it stays |
|---|---|
| `OwnLog`, `ImportingUnit` and `UnitHandle` | The first two are documented names, each with its own `of(unit)`. One interface would save about 35 lines, and leave `ImportingUnit` as an empty shell. The command line also needs two adapters, since a decision lets other commands have the unit while it waits, and an import does not. `UnitHandle` shares only three of its ten methods with them. |
| The three checks of rights in `DeskHub` | They differ in meaning. |
| `GrantFlags` and `GrantWords` | Merging them saved nothing. |
| `ChoiceList.withEarlier` | Without it, a provisional answer would take saved reports off the lists on phones. |
| Checks of the release level: the scan in `Receipts`, the first version of short proofs, and the old versions of queries | A cluster of 0.5.0 may still be at an earlier level. |
| `UnsignedCauses`, `OldImportScan`, `EarlierExports`, `OldNotes`, `OldSheetNames`, `UnprovenRecords` | They read what earlier releases stored. |
| The hub's acceptance of `causes` | Readers of 0.5.0 send it. |
| The setters of `ImportRequest` | They are documented. |
| Wildcard and module imports, a one-line helper for each `if` that throws, and help texts in resource files | They lower the count and simplify nothing. |
