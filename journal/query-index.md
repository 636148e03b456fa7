# The query index

**Problem.** A hub must answer any query at any frontier that it holds, byte for byte as the merge
does. At peak it takes 20,000 records a second with 45 µs of CPU for each, and I allowed the index 5.
One-key queries need a p99 under 20 ms, and in `peak.json` the keys that are asked for most are the
ones that all 900 units write: the hottest `supply` key gets 4.4% of all records.

**How it was measured.** `muster.lab.bench.IndexBench`: the index alone, `peak.json`'s units, kinds
and skews, 1,000 records a step, the hub's JVM flags, a 32-core AMD EPYC shared with other builds and
scenario runs. CPU is the whole process's, with compaction and collection. Every figure is a single
run; repeats of the same code gave 4.5 to 5.5 µs at 3 million records. Queries draw keys as writers do.

## First design: one RocksDB entry for each record (commit 040b2e0)

The key was `(series, unit, branch, position)`, so a value cost one seek for each unit that wrote it,
as the starting design has it. To avoid a read before each write, only one `add` in N carried a
running total, and a query summed back to the nearest one. At 3 million records, load average 5:

| Totals | CPU, µs a record | Query p99 at 2,000/s, ms | At 20/s, ms |
|---|---|---|---|
| On every add (read before write) | 22.1 | 12.5 | 27.9 |
| On one in 16 | 12.0 | 29.1 | 44.3 |
| On one in 16, universal compaction | 11.6 | 25.6 | 43.5 |
| None | 10.3 | 108.8 | 163.6 |

So my guess was wrong: the read before the write was only half of the cost. With no totals at all the
index still took twice its budget. A profile put about a third in RocksDB on the writing thread and a
quarter in flushes and compaction. Tuning did not move it (2 to 8 million records):

| Change | CPU, µs a record |
|---|---|
| None | 12.9 |
| Each batch sorted first | 12.9 |
| Universal compaction, 8 runs | 11.8 |
| The same, with a 4 MiB memtable | 11.5 |
| The same as universal, with no Bloom filter | 11.6 |
| Nothing written to RocksDB | 2.5 |

And 900 seeks took over 12 ms even with a total on every entry. I sketched a cache of hot keys and did
not build it: a hub that gets ten queries a second would miss too often for it to move the p99.

## Chosen: chunks by epoch, with folds (commit 1717b5c)

Both costs come from sorting each record by unit. The second design sorts by series and then by time.
Postings gather for an epoch in a flat hash table, and go to RocksDB as one sorted batch with one
chunk for each series. Now and then a series also gets a fold, with every unit's last posting and
total. A value is one fold and the chunks after it. If a frontier is older than the fold for some
units, bisection over the folds finds theirs. Which series get a fold is decided by dice, weighted by
the epoch's postings, so no counter is read or kept. The differential tests against `Merge` carried
over almost unchanged, which made the rewrite cheap.

At 28 million records. The load average was 40 to 170, so query times here are the thread's CPU time:

| Epoch | Postings a fold | CPU, µs a record | Disk, bytes a record | Query mean / p99, ms |
|---|---|---|---|---|
| **8 MiB** | **2,048** | 5.6 | 45 | 0.60 / 2.1 |
| 2 MiB | 2,048 | 8.0 | 55 | 0.77 / 2.4 |
| 8 MiB | 512 | 5.9 | 58 | 0.52 / 1.3 |
| 8 MiB | 8,192 | 5.5 | 38 | 1.74 / 7.0 |
| 8 MiB, universal compaction | 2,048 | 5.1 | 46 | 1.07 / 2.9 |

I kept levelled compaction: universal saved no more than the runs differ by, and can need twice the
disk. `large-store.md` has what was changed later, at 280 million records.

The price is listing. A page of one key's history reads all of that key's postings, since they are
not in unit order: 27 ms for the hottest key at 3 million records, and 138 ms at 28 million.
Listings, in `large-store.md`, removed that.

## What else went wrong

- **Collection pauses.** An epoch's pairs were first built as a list, and young collections took up
  to 27 ms. They are now streamed into the write batch. Cached frontiers were a few thousand small
  objects each; as flat arrays, the p99 of queries that each bring a new frontier fell from 16 ms to 6.
- **The benchmark flattered the index.** It subtracted the wall time of making records up from the
  process's CPU time, and on a busy machine printed 2.5 µs. It now subtracts CPU time. The first
  design's figures were taken that way too, at a load average of 11 or less, so they may be a little low.
- **Request ids are expensive.** Whether a record repeats an id must be known before it is folded, so
  each needs a look-up and an entry of its own. With a random id on every record the index first took
  30.5 µs a record at 4 million, and 36.9 at 28 million. RocksDB's `keyExists` before `get` changed
  nothing (30.9). Keeping an epoch's ids in the flat table instead of a skip list gave 20.7 against
  25.9, run side by side at 4 million. The rest is RocksDB's look-up and compaction. Not tried: a column
  family for the ids, and a filter of them in memory.

## Forks

A repeat on a record's own branch never counts, so it is settled when it is indexed. A repeat across
branches counts or not depending on the frontier, and the loser may already be inside a fold. Until 0.3 a
query took all losers back out, one by one. They are now [marked and judged once](bounded-reads.md).

The index names branches by their roots, and not by the replica's branch ids, which can change. The
same check finds an index that is ahead of the replica, or from another one.

## Checks

- `IndexTest` compares the index with `Merge` on seeded logs, at random frontiers, through crashes and
  full disks. The suite runs 40 seeds; 600 passed once. It caught each of four planted bugs: a wrong
  bisection, losers left in a sum, entries compared by size alone, and a repeat that supersedes.
- On a real 200 MB tmpfs, filled by another file: RocksDB refused its flush, and queries went on at
  800,000 further records. After a restart on the full disk, and again once there was room, the answer
  had the same hash as from an index in memory.
- In a real hub at 20,000 records a second, the indexing thread took 2.1 µs a record, with its reads
  of the replica. That leaves out the thread that writes epochs.
