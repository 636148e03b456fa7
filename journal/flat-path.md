# A flat path for live records

## The problem

A hub took 60 µs and allocated 14 kB for each record at peak, and every shorter timer lost because the cores were
full. Flights of 20 ms and 10,000 quiet units make runs shorter still: 1.7 and 1.2 records. [An earlier
look](hot-path-profile.md) found no method worth tuning, and stopped there.

## The measure

`LivePathBench` feeds the real `HubNode`, `Store` and index with the bundles of 59 hubs, in real time and on threads
like a hub's, and gives each thread's CPU time and allocation for each record. Pacing matters: a log is met every few
milliseconds at best, so nearly every object of it is a cache miss, which a tight loop would hide.

```sh
java @.build/current/conf/common.options @.build/current/conf/hub.options -Djava.library.path=.build/current/lib \
  -cp '.build/current/lib/*' muster.lab.bench.LivePathBench DIR --units 10000
```

It has no packets, units, reads or peers' inventories, and its hub signs for every bundle. All times here are from a
32-core AMD EPYC that was busy with other work, where a signature check took 42 to 54 µs.

## Where the time went

At 41d5450c, with 20,000 records a second, by async-profiler:

| µs a record | 900 units | 10,000 | The floor, and why |
|---|---|---|---|
| Decoding | 0.9 | 1.0 | 0.4: each record's fields must be checked |
| Taking runs | 7.9 | 9.4 | 2.4: hashes 2.0, and one copy with its checksums |
| Syncs, ends of rounds, snapshots | 1.6 | 4.4 | About 0.3 |
| Manifests and receipts | 3.8 | 3.9 | Falls with the number of hubs that sign |
| The state root | 0.7 | 5.1 | About half |
| Checking heads | 8.8 | 26.3 | Falls only with their number |
| Commits | 5.6 | 6.1 | 2.7: 100 pairs of syncs at 540 µs, from C |
| The index | 3.8 | 6.2 | |
| Allocated, kB | 7.4 | 10.7 | |

Only a quarter of taking a run was hashing. The rest was finding the log: it had an entry in each of eleven maps with boxed
keys, and its peaks were rebuilt as objects from three tree pages for each run.

## The design

1. **A bundle's records stay where they were joined** (`Run.readInPlace`). A run that must wait beyond a gap is copied,
   or a liar could make one small record keep 4 MB in memory.
2. **One `LogState` for each log, found by its ordinal** (`LogTable`), takes the place of those maps. Its peaks are one
   array that is hashed in place (`RunningPeaks`), and its unchecked heads are rows of bytes (`UncheckedHeads`).
3. **`Batch` copies each record to its place in the commit's buffer at once,** while hashing has it in the cache. Two
   buffers take turns. The bytes on disk are the same.
4. **`Holdings` shares what has not changed** (`SharedArray`). It is brought up to date when someone asks, and
   `changedSince` tells inventories, proofs and the index which logs to look at.
5. **`CheckPlan` checks fewer heads.**
6. **The index visits only changed logs,** and reads their records into one buffer.

Forks, pulls, files and a unit's own runs still go through `Splice`, but on the same thread and the same `LogState`. So a log
has one owner, and nothing is handed back. The six [rules of lazy checks](lazy-checks.md) are as they were.

## What each step gains

The builds ran side by side, three times. Medians in µs a record, with the range of the sum. The sum has all threads,
the collector and compilers too. The bundle's own array, about 0.9 kB a record, is made outside the measure.

| 900 units | Node | Checks | Commits | Index | Sum | kB |
|---|---|---|---|---|---|---|
| 41d5450c | 11.0 | 6.0 | 3.8 | 2.4 | 29.9 (27.5 to 33.4) | 7.6 |
| Steps 2 and 4 | 8.7 | 6.0 | 3.7 | 2.3 | 26.7 (25.5 to 30.4) | 6.5 |
| And 1 and 3 | 8.8 | 5.9 | 3.4 | 2.2 | 26.1 (24.7 to 29.0) | 4.6 |
| And longer periods of checks | 8.8 | 3.1 | 3.4 | 2.2 | 24.0 (20.5 to 25.9) | 4.6 |
| And 6 | 8.7 | 3.1 | 3.4 | 1.7 | 22.2 (20.7 to 24.8) | 3.4 |

With 10,000 units only the first of the three rounds is fit to show. In the others the machine was so full that all builds were still
working off their start: the slowest receipts took 15 s at 41d5450c, and 1.8 to 3.6 s with all steps.

| 10,000 units | Node | Checks | Commits | Index | Sum | kB |
|---|---|---|---|---|---|---|
| 41d5450c | 18.9 | 19.7 | 3.8 | 4.2 | 57.2 | 11.1 |
| Steps 1 to 4 | 13.1 | 19.3 | 3.4 | 4.2 | 48.6 | 6.7 |
| And longer periods of checks | 13.1 | 13.0 | 3.3 | 3.7 | 43.0 | 6.7 |
| And 6 | 13.0 | 12.8 | 3.4 | 2.9 | 42.4 | 5.4 |

The last two rows of each table also have `Sizes`, which this measure hardly uses.

## Checking fewer heads

A check cannot be made cheaper with a library that we trust ([signature-tables.md](signature-tables.md)). Letting `b + 1` hubs vouch for a head
would make claim 1 depend on `b`. So only the time of a check is free to choose, and a round costs one for each log that has grown.

| Rule | Checks a second | What it costs |
|---|---|---|
| The period is 0.6 ms for each such log, from 250 to 750 ms; it was 250 | 3,260 to 1,630 at 900 units; 10,400 to 7,000 at 10,000 | A busy hub's plain reads are up to 250 or 500 ms older. They already share a proof for up to 1 s |
| A fresh read gets one whole round, half a round trip after it begins, and then only the logs in which its witnesses list more | 2,770 to 2,340 with one such read a second; 5,100 to 3,930 with five | Report-to-proof went from 221/350 to 226/349 ms, and from 239/417 to 237/379 |
| A log is checked at once when a receipt is asked for it | Not measured | It keeps the longer period from delaying those receipts |

The second row is from the timed simulator, with 16 and 12 hubs at peak's load and links, one run each. A read that is still
waiting after three round trips gets whole rounds, as all did before, so a need that the plan cannot see costs only that time.

The longer period needs room for 24,576 unchecked runs, not 8,192. If a liar spoils them all, finding that out takes the protocol's thread a second, once in ten minutes.
A bound of 16,384 was too near: a round that lost its core reached it, and each further run then cost that thread two checks. It now costs one.

At 10,000 units checks are still the largest part. Most units write less than once a second, so one fresh read a second forces
about 6,000 checks, by arithmetic, whatever the period.

## The commit's wait

| Commits are apart by | Arrival to receipt, p50 ms | Commits and node, µs a record | Acknowledgment, simulated |
|---|---|---|---|
| 10 ms | 8.5, 12.5, 9.3 | 13.7, 12.8, 13.4 | 194/283 |
| 4 ms | 4.7, 10.3, 4.9 | 15.7, 12.7, 15.2 | 190/281 |

In the second run the disk was the limit. So 4 ms buys 4 ms for about 1.9 µs. We took 5 ms, which by interpolation buys 3.3 for 1.3, since the wait matters
more than the CPU. A hub with one core keeps 20. Commits have [since](cpu-in-a-crowd.md) gone back to 10 ms.

Other ways to commit 90 kB, from C, taken in turn 400 times each:

| | CPU, µs | Time, p50 ms | Verdict |
|---|---|---|---|
| As the store does: append, sync, and the same for the file `synced` | 541 | 1.42 | |
| Without that file | 368 | 0.92 | No. It is what tells a rotten last batch from a torn one |
| Space allocated ahead | 459 | 1.27 | Not built. It would be worth about 0.8 µs, and `Reserve` must count it |
| `O_DIRECT` for that file alone | 519 | 1.42 | No gain |
| `O_DIRECT` for both | 353 | 1.01 | Not built. Files would end in padding, and donors would lose the page cache |

## Weighed and left

| Idea | Why not |
|---|---|
| No snapshot of a branch for each run, only for each round of checks | A snapshot is now three small objects around the decoded head. Inventories need the synced root of each changed log many times a second, and a checkpoint the state as of a batch, so nearly as many would be made anyway, later and from a cold cache. The snapshots that cost were those of all logs |
| Arrays across all logs, in place of one object for each | A run touches one log's ten fields. That is two cache lines in an object, and ten in arrays |
| Keep only each log's newest head | A bad head must go back to the newest valid one, which a unit may have counted a receipt for |
| Fill tree pages once for each round | A replay numbers pages in the order of the runs |
| Take runs on the socket's thread | Two owners for a log, to save part of the node's wake-ups, which are about 1 µs |
| Hash without `MessageDigest` | `Merkle.node` took 145 ns, and the bare digest 124 |
| Skip a start's check of each seal | After a crash at peak most logs have unchecked runs. The checks now use all cores, and still grow with the units |

## Tests

`LivePathTest` was written before the rewrite. Pushed runs must leave the same files, byte for byte, as runs that are checked and spliced one by one.
And 7,200 random steps with bad heads, gaps, repeats and forks must give the digest that the old path gave, over its files and over what readers,
inventories, donors and receipts saw after each step. The rewrite passed both at its first run.

The rules did not change, and `LazyCheckModel` already lets a check come at any time, which covers every `CheckPlan`. It gained three flaws that mutable state invites: taking a late verdict for the newest head,
showing a log as soon as it is cut back, and signing for a head that is kept but not synced. Each gives a counterexample.

Seven rules were then broken in the real code, one at a time. Three breaks went unnoticed: not comparing a stored head's signature (the tests spoiled only its time),
listing a run that was cut off before its sync, and dropping unchecked runs from the listing at a change of the roster. `UncheckedRunsTest` now fails for each.

The fault simulator runs the real intake and store, so it has the new path. Seeds 41,001 to 41,150, 42,001 to 42,200 and 43,001 to 43,400 passed, on three successive builds. In the last 400, hubs stored 271 bad heads and cut a log back 220
times, and 42 starts found a bad seal. Its load is too light for aimed rounds of fresh reads, which only `LivePathTest`, the timed simulator and real hubs have run.

One assertion changed. `IntakeTest.onceAnEarlyRunProvesSpoiledTheOthersArePulledToo` counted two parked spans, and now expects exactly `[1, 3)`, since runs that meet are joined.

## What is left

One whole run of `peak.json` on 60 machines, at 9693b572, took 52 µs and 7.9 kB a record, with shorter flights than before and commits still 10 ms apart. **So 38 µs and 4 kB are missed.**

`muster scenario one-hub` at peak with 20 ms flights, at 7d403b96, took 53 and 58 µs and 6.8 kB a record in two profiled runs.
That hub signed for every bundle, and committed every 10 ms.

| Of the 53 µs | µs | kB | |
|---|---|---|---|
| Packets, with the link emulator | 15.5 | 2.0 | |
| Node | 14.8 | 2.2 | Taking runs is about 4, half of it hashing. Receipts are 3, chores 2 |
| Checks | 5.2 | | |
| Compilers | 3.9 | | Seconds 22 to 45 |
| Commits | 3.7 | | Nearly all in the kernel |
| The index | 2.6 | 1.7 | Strings and numbers for each record's key and value |
| Reads, proofs, units and the rest | 7.7 | 0.9 | |

Node, packets and commits are 34 µs there, against the 30 that we had set as the test of the design. The walk from a bundle to the
commit's buffer is only about 5 of them. The rest is paid for each packet, receipt and sync, which no layout of records changes.

With 10,000 units at the same rate that hub took 60 and 75 µs and 9 to 10 kB, and paused for 75 to 95 ms of each second. It lagged, and so signed few receipts or none. At half that rate 304 MB was live, of 352 MB of old space, and here concurrent marking alone took 4 µs.
Some work still grows with all units: a start's checks, the copy of who has been heard, twice a second if anyone has, and the index's `Scope` for each new proof.

## Wrong guesses

- *Copies are the cost.* Steps 1 and 3 took away 1.9 kB a record, and only 0.6 µs.
- *The node's path is the largest part.* With 10,000 units, checks were as large as all of the node's thread.
- *A fresh read causes 2,500 checks, and aiming would save 1,500.* It saved 430.
