# The storage layout

**Problem.** At peak a hub takes 20,000 records a second in 12,000 runs, spread over 900 logs: 1.7
records a run. It must sync them before it signs, answer tree questions without waiting for the
disk, hold 280 million records in bounded memory, and start within 10 s. Disk may be 1.4 times the
payload, which leaves 280 bytes a record for everything, the query index included.

**Chosen.** One stream of checksummed batches for all logs; one append-only file of 32-slot tree
pages; the right edge of each log in memory and in a checkpoint. The formats are in
`spec/storage.md`, and the figures in [Past measurements](past-measurements.md#the-store-alone). All measurements here are single runs on a shared 32-core virtual machine whose
load average was between 4 and 130.

## Where records and tree nodes go

Only the last option was built. The others were ruled out by arithmetic.

| Option | Cost | Verdict |
|---|---|---|
| A file for each log | A 10 ms batch has 120 runs, so about 100 syncs at 0.3 ms of CPU each: 3 cores | No |
| One stream, and a tree file for each log | 900 to 10,000 open files, and as many syncs for each checkpoint | No |
| One stream, nodes and locations in RocksDB | 3.6 µs an entry (the design's figure) is the whole CPU budget, and the simulator could not fail its calls | No |
| One stream, one file of pages | 41 bytes a record, no compaction, one sync for each 2 MiB | Yes |

A page is written once, when it is full, and pages are numbered in the order in which they fill.
That gave three things cheaply. A fork copies only a right edge. A snapshot is a size and a few
pointers. And a replay gives every page the same number again, so mending a rotten page is just a
replay that keeps the pages that fail their checksum.

Leaf hashes are stored twice, 32 bytes each. Without the copy in the batch's table, a rotten record
in the replayed tail would have no known hash, and the hub would be lost and not merely damaged.
Without the copy in the pages, an old root would need up to 31 scattered reads. To pay for that, a
seal leaves out the unit, size and root that replay works out anyway. Measured: 135 bytes a record
over the record itself at peak, and 81 in runs of 64.

## What a sync costs

A C loop of 300 writes and `fdatasync`s of 64 KiB, 2 ms apart:

| File | Latency p50/p99, µs | CPU, µs |
|---|---|---|
| Appended to | 768/1,347 | 303 |
| `fallocate`d | 865/1,422 | 358 |
| Zeroed beforehand | 441/1,052 | 218 |
| Appended to, `O_DIRECT` | 491/947 | 227 |
| Zeroed, `O_DIRECT` | 369/605 | 146 |

Zeroing saves 0.3 ms of a 450 ms budget and doubles the bytes written, which is what limits many
hubs on one disk and catch-up. `O_DIRECT` needs padded batches, and gives up the page cache that
pulls read from. Plain appending stayed.

My first guess was to commit whenever anything waits. A sync's CPU hardly depends on its size, so
that is the costliest choice:

| Time between commits | CPU on the store's threads, µs a record | Append to synced, p50/p99 ms |
|---|---|---|
| 0 | 19.9 | 1.0/2.9 |
| 4 ms (my second guess) | 9.3 | 3.3/14 |
| 10 ms | 5.6 | 6.9/20 |

10 ms was chosen, with credit for four commits after a lull so that a quiet hub does not wait. So
two aims are missed under load: latency near one `fdatasync`, traded away on purpose, and 3 µs a
record. The store takes about 6.7, and the collector 1.7 more. The commit thread's time is 88%
kernel, so the next step would be `O_DIRECT`, not faster Java.

## Keeping recent records in memory

The index reads each record just after it is durable, and should not hash it again. I first kept the
last 8 MiB. With the hub's serial collector and 32 MB young generation, every kept record is copied
at each young collection:

| Kept | Mean young pause |
|---|---|
| 8 MiB | 21 ms |
| 2 MiB | 12 ms |
| 1 MiB, and a quarter of the cached pages | 7 ms |
| none | 6 ms |

2 MiB is about 115 ms of peak load, and the index comes every 50 ms.

## Telling a torn tail from rot

Cutting the log at the first bad checksum silently drops records that the hub has signed for.

| Option | Why not, or why |
|---|---|
| A second sync for each commit, to confirm the first | Doubles the largest cost |
| Scan for the next header and go on from there | A unit's blob can imitate a batch. A scan is used only as evidence that the store is unsure. |
| A header and a trailer, to walk backward | Salvages more when a sector is lost, but trusts the end of a torn file |
| The header twice; a lagging `synced` file; only a short file or a zero sector counts as torn | Chosen. A flipped bit is never taken for a tear unless the batch also has a sector of zeros. |

"Unsure" began in my design as a flag that a write clears. Counterexample: a table rots, the hub
recovers and clears the flag, an earlier table rots, and a rebuild replays the old clearing over the
new damage. So the clearing names a digest of all that was skipped.

Good copies are written over the bad ones, since they are the same bytes at the same address. A
table of moved records would have grown with the damage, and needed space on a full disk.

## What went wrong

- A fault test showed that the commit path refilled the reserve file, so a failed sync of the reserve stopped a batch from
  being written at all. It now only looks at free space.
- I first let `unsure()` stay true until its clearing was durable. Reading the protocol showed that it would have
  signed a second loss notice for one loss. It now turns false at once, and a restart before the
  sync brings it back.
- These found nothing more: 1,500 random histories with power cuts against the naive twin, each file call of a
  two-run workload failed or cut in turn, and 157,000 Jazzer runs on segments.

## Known weaknesses

- A rotten table below the checkpoint is never healed, because old seals are kept nowhere else. It
  is harmless until `tree` or `checkpoint` is also lost.
- Mending a page that [parity](bugs/j25-tree-page-replays-store.md) cannot give back replays the whole store. A full rebuild took 319 s at 280 million small records.
  If the protocol thread is the reader, the hub stalls for that long.
- Forgotten records and old notes are never compacted away.
