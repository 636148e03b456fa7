# Frontiers whose cost follows what changed

## The problem

With 10,000 units at 1,000 records a second, about 50 logs change between two reports, and 720 in a second. Yet every
report, audit and proof walked all 10,000, and a hub kept 24 arrays of sizes for each peer: 115 MB of a heap of 576. With
15,000 enrolled, one real hub among stand-ins ran out of memory in 10 s.

These are samples of the real code in the timed simulator: 60 hubs, 10 s at 1,000 records a second, and a fresh read a second at each.
The machine was busy, so compare each row with the last, which does the same work in both runs.

| Samples | 900 units | 10,000 units |
|---|---|---|
| The prover | 407 | 1,832 |
| Reading reports | 359 | 745 |
| Making inventories | 307 | 584 |
| Audits and stuck logs, which were already spaced by the number of logs | 483 | 442 |
| Planning pulls | 89 | 409 |
| The summary of peers | 30 | 161 |
| Checking proofs, outside the hub | 165 | 1,218 |
| Storing records | 277 | 279 |

## Sizes

This form has since given way to [blocks](sizes-in-blocks.md).

| Option | Verdict |
|---|---|
| A persistent array in chunks | It suits one hub's snapshots, which share chunks by descent. A peer's chunks are equal to ours but not the same objects, so each comparison would read them all. In a crowd one report touches nearly every chunk. Not built |
| A peer's growth alone, chained to its last report | Cheapest to receive. But pulls look at every report, and old ones are thinned out of the chain. Not built |
| **One whole array that holdings and inventories share, a bit for each log, and an `int` for each that differs** | Chosen. A look-up is one bit count, and a comparison reads a word for 64 logs |

A new shared array begins when a third of the logs differ, or when the differences have been copied eight times its length.

**It gains least where I wanted it most.** With 15,000 units at 15,000 records a second, thousands of logs differ between any two hubs. The offsets
then still take 60 to 90 MB, against 173 for whole arrays, and comparing them was 37% of the prover's time. So `ReportSeries` uses the fact that a
peer's reports only grow: the newest that is held answers for all before it. With that and the larger heap, the prover went from 4.3 to 3.6 µs a record.
I did not measure it alone. Offsets of 16 bits would halve the memory, but a hub that is far behind would be back at whole arrays.

## State roots and proofs

- **A witness is hashed only where it differs** from a tree of the hub's holdings. I first designed that tree as persistent, so that any thread could read it. At
  60 inventories a second it would make about 13 MB/s of garbage that lives just long enough to be copied. It is flat and mutable instead, and a thread borrows one.
- **The writer keeps each log's bytes.** Keeping offsets into the last proof would save 30,000 small copies, but those cost less than hashing the result, which
  the format requires. Shared parts also made [patches](patches-and-short-proofs.md) nearly free.
- **The prover works ahead** once, when a read begins to wait. That moved 95 of the 732 samples below out of the reader's wait. More often would encode busy logs again and again.

| Samples, 10,000 units, with [asked reports](asked-reports.md) too | Before | After |
|---|---|---|
| The prover, each hub's first build included | 1,832 | 732 |
| Reading reports | 745 | 247 |
| Planning pulls | 409 | 147 |
| Making inventories, now three times as many | 584 | 581 |
| Audits and stuck logs; the summary of peers | 442; 161 | 409; 159 |
| Storing records | 279 | 275 |

Reports are about a third as many, which alone would explain the second and third rows. I did not run these two changes apart, nor find why the audits' row stayed.

One real hub among stand-ins, with 10,000 units at 1,000 records a second, went from 0.86 to 0.44 core, compilers included, and from 176 to 39 kB a record. Its prover went
from 32 to 12 µs a record, and its collector from 176 to 11. That is one run each on a busy machine. The second has the flat data path too, and reports every 215 ms for 54.

## The heap

With 15,000 units at 15,000 records a second, 370 to 430 MB are live. In 576 MB the hub paused for about 300 ms every few seconds, and the collector took 18.6 µs a record. With room to grow
to 1,400 MB it took 6.7. The heap starts as small as before, and grows only when under a fifth is free. I did not measure resident memory at peak again.

## Twins

`SizesTest`, `ReportSeriesTest`, `RunningTreeTest`, `StateRootsTest` and `ProofWriterTest` compare each structure with plain arrays or with starting afresh. The
fault simulator keeps a prover for each hub through every fault, and demands the bytes that a new one makes.

## What still walks every unit

- Each proof copies and hashes its bytes, and lists the silent units.
- A proof at a past frontier, a unit proof, a peer's confirmation, and the first proof after a change of the roster start from nothing.
- A witness with another roster, or other forks, is checked whole.
- The checker builds each witness's whole frontier. Most of its first check goes on validating keys.
