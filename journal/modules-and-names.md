# Modules and names

## The problem

A hub had 132 imports from `client`: its disks, its TLS, its folder and the types of its own API. So the embedded library was also
the hub's base, and nothing kept a hub from using a unit's code. Forty-six file names were used more than once, and many classes were named
by metaphor (`Tidings`, `Voice`, `Lookout`), so a reader could neither search for a class nor guess its job.

## Options for the shared code

| Option | Verdict |
|---|---|
| Leave it, with a rule on what a hub may import | No. The build would still say that a hub needs the client |
| New modules, with packages `muster.io` and `muster.api` | No. Programs written from 0.1's manual import `muster.client.read.Question` and its neighbours, and would break for no gain |
| Move only the API's records, and keep their package | No. One package would be split between two jars |
| **`io` with new packages; `api` with all of `muster.client.read`** | Chosen (`f423b46`). No class that the manual names has a new name. The price is one module whose package is named for another |

About 100 classes were renamed in the same commit. Of two with one name, the one in a public or stored format kept it. `ArchitectureTest` refuses
a second use of a name, in tests and the benchmark too. Nested classes are left alone, since their outer class names them.
Older entries of this journal use the old names; `git show -M --stat f423b46` gives the table.

## What was looked at and left

- **Copied code.** A search for runs of six lines had eleven literal pairs among its 200 longest. They are options, overrides that an interface demands, and the
  set-up of tests. None was logic.
- **Dead code.** A count of every name's uses found RFC 6962's consistency proofs, which only tests called. They are gone.
- **`NativeTls` stays in `proof`.** It must load Corretto after the signature engine has set it up, and the checker never calls it.
- **`MemoryHome`, `FreePorts` and `StoreLimits.SMALL` stay in the product,** though only the lab and tests use them. The first two serve tests of modules
  below the lab, and a jar of test classes would cost more than their 60 lines.
- **No design that lost its race has a switch left.** Their entries name the commits that had them.

## A second pass, for 0.4

A review of 0.3 found that two fifths of `proof` was the merge, that `api` had no package of its own, and that private words were back.

**The merge is a module.** `proof` had 19,800 lines, and now has 9,900. It brings only Bouncy Castle, where it also brought Jackson. `Audit` went with the merge, since
a full audit recomputes answers. `NativeTls` moved after all, to lie beside the cipher in `transport`. A program that only checks proofs is unchanged.
One that decodes answers changes its imports. Keeping the package `muster.proof.merge` would have spared it that, at the price of a second module whose package is named for another.

That was a wrong choice, and 0.4.1 takes it back. `Question` and `Reading` have `Grouping`, `Match` and `Result` in their signatures, so two scripts that follow the manual stopped compiling
(`behind-hub-denies-saved-kind`, `age-band-cannot-be-filtered`), and their authors gained nothing. The module stays, with the packages that 0.4.0 released. Only `Audit`, which the manual never named, has a new one.

The move broke the JavaScript checker for twenty minutes. It reaches the table of folds through a symbolic link, and a search of the files' text does not look into links.

**`api` has its own package only in part.**

| Option | Verdict |
|---|---|
| Move everything to `muster.api` | No. Two of the three example programs of 0.3 import `HubClient`, and would stop compiling. Their authors would gain nothing |
| Move everything, and leave forwarding classes | No. `Question` and `Reading` are records, which cannot be extended, so each would be written twice |
| Move `HubClient` up into `client` | No. The hub itself uses `Question`, `ReadOptions` and `Reading`, so those would still have to change their package |
| **Keep `muster.client.read` for `HubClient`, its helpers and the types in its signatures. Move the rest** | Chosen. The examples of 0.3 compile unchanged. `ArchitectureTest` counts that package as part of `api`, and so can now forbid `hub` to use `client` |

**Names.** The test was whether a programmer who is new here could guess a class's job.

| Was | Is |
|---|---|
| `Spot`, `Strand`, `Hindsight` | `RecordAddress`, `BranchSegment`, `Lookback` |
| `Tracer`, `Seeker`, `Touches`, `Judgements`, `OnTop`, `TableNews` | `LinkResolver`, `SkippingCursor`, `LastAffected`, `VerdictCache`, `AddsAfterCount`, `TableUpdate` |
| `Salvage`, `Donations`, `Handouts`, `PullPatience` | `UnrepairableDamage`, `PullServer`, `RecentlyServed`, `PullTimeout` |
| `UnitDesk`, `UploadDesk`, `Patience`, `Kinship`, `Splice` | `UnitService`, `UploadService`, `FailoverTimeouts`, `BranchRelation`, `JoinPoint` |
| `RollCall`, `Floor`, `Forest`, `Strangers`, `Lowest` | `WitnessTally`, `MinimumFrontier`, `LogBranches`, `UnauthenticatedConnections`, `MinHashSample` |
| `Judge`, `Calm`, `Setbacks`, `Agenda`, `Conduit`, `Surroundings`, `Dials` | `PromiseChecker`, `Convergence`, `Disasters`, `SimScheduler`, `VirtualConnection`, `HubEnvironment`, `UnitDialler` |

"Mark" had seven meanings. It keeps the store's count of writes, which inventories carry. The others are now a *flag* in the index, a row's *fingerprint* in a sample, a *tag* on a
carried record, the outbox's *watermarks*, the history's `ShortHash`, and the simulator's `RarePaths`. Stored formats, metrics and options keep their names.

**What was left.**

- `Outbox` lost only the methods that look at it from outside. It is still long, but its other parts share three locks, whose order keeps records safe. Splitting it would have put that order in several files.
- Of the 200 longest runs of alike lines, those in the product are options, constructors, `equals` and parameter lists. The nearest to logic is that `OwnLog`, `ImportingUnit` and `UnitHandle` each pass
  the same two calls on to a unit. They append in three different ways, and users' programs name the first two.

## No cycles, and the index in ten packages

Packages had eleven tangles. Those outside the index ended by moving about twenty classes, mostly small records that a lower package named. `hub.index` had 116 files in one package.
Its split needed six cuts: the store no longer owns the cache of verdicts, a fold no longer knows of scopes, a read's source no longer starts lookups, and so on. The cost is that nearly 600 members became public.
Leaving the judging classes in one package was forced: verdicts, links and sheets call each other.

| Word | It now means only | The other meanings became |
|---|---|---|
| Report | A unit's record, in the protocol and the hub | `InventoryUpdate`, `HandOverNotice`, `ErasureNotice`, `StatusDocument`, `SampleSummary` |
| Ledger | A depot's spreadsheet | `LogsOnDisk` in the protocol, and `WrittenLog` in the history checker |

What a scenario or a command prints is still called its report, since `report.json` is in the manual.
