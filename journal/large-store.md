# A store of 280 million records

**Problem.** One hub must hold 280 million records in 1 GB of memory, serve within 10 s of a crash,
and write and answer within 1.5 times the cost of a small store. The store and the index had each been
taken to that size alone, but never together, in a hub, with its answers checked.

**How it was measured.** `muster large-store` fills a real hub process through `/v1/ingest`. Writing
the store directly would have been quicker, but the index would then have been built afterwards, in
another order than a live one, and the hub's memory would not have been under watch for the fill.
The disk had 42 GB to spare, so the full count has records of about 23 bytes, and 700-byte records go
to 47 million. [Past measurements](past-measurements.md#a-large-store) has the results.

The machine's load average swung between 25 and 310 from other work. The first full run gave 53, 59
and 141 µs a record at the three sizes, and I could not tell growth from noise. So the final figures
for the full count are from an idle machine, and the comparisons below are CPU time, from runs made
at the same time where it says so.

## What grew, at the start

| | 2.8 million | 28 million | 280 million | Done |
|---|---|---|---|---|
| A page of the hottest key's history, p50 ms | 22 | 89 | 953 | Listings |
| Start after SIGKILL until a complete proof, s | 4.9 | 8.5 | 5.9 | Checkpoints by count |
| Compaction | | | Kept a thread busy while filling | Smaller levels |
| Most resident memory, MB | 820 | 848 | 884 | Nothing: it is the heap's limit, and not the data |

## A key's history

Chunks are in order of time and pages in order of unit, so each page read all 12 million postings of
the hottest key. Only the last option was built.

| Option | Verdict |
|---|---|
| Read oldest first, and stop when the page is full | The smallest units have 0.03% of the records, so a page of theirs still reads 3 million postings |
| Split chunks by groups of units | A constant factor, and more entries for every key |
| An entry for each unit with each fold | Up to 0.4 more entries a record, and entries are what RocksDB charges for |
| A *listing* about every 16,384 postings: an entry for each unit, holding only positions | Chosen |

A page now takes 10 to 12 ms through the API at full size. With the index alone it went from 799 ms to
4. The disk for each record is 48 bytes before and after; larger blocks went in at the same time. A
flag in the chunk says where listings take over, so a key that has none pays no look-up. The same
flag byte marks folds, so the newest fold is one filtered `get` in place of a seek in every level. I
did not measure that change alone. The differential tests fail with a planted bug in a listing.

## Compaction

RocksDB's defaults merge every four epochs, about 24 MB, into a level of up to 256 MiB. The index
alone, with listings, two runs at a time, to 40 million records:

| Settings | Bytes written a record | Compaction, µs a record | Whole index, µs |
|---|---|---|---|
| Defaults | 383 | 1.33 | 3.48 |
| First level 48 MiB, a factor of 5, 8 epochs a merge | 279 | 0.94 | 3.12 |
| The same with 16 KiB blocks and no Bloom filter | 274 | 0.87 | 3.23 |
| Universal, 10 runs | 160 | 0.54 | 2.94 |

I kept the second, with 16 KiB blocks, since that run took 70 MB less memory. The filter stays for
request ids. Universal is the cheapest, but a full merge needs the index's size again in free space,
which would use up the margin under 1.4 bytes of disk for each payload byte.

All changes together, old and new code running at the same time:

| CPU to index a record, µs | 3 million | 28 million | 280 million | Largest over smallest |
|---|---|---|---|---|
| Before | 2.95 | 3.69 | 4.79 | 1.62 |
| After | 2.63 | 2.98 | 3.72 | 1.41 |

In that run, queries at the largest size took more CPU than before: 1.9 against 1.6 ms with a new
frontier each, and 4.5 against 3.6 ms at an old one. The two reached that stage minutes apart, under
other load, but more sorted runs for each seek would also explain it.

I had hoped to halve the indexing thread too, which takes 2.3 µs a record in a hub at peak. Its
profile is flat: first touches of records, branches and hash slots that another core wrote. Gathering
for 100 ms in place of 50 would save some, and double what a waiting query waits, so I left it. A
fresh query takes 1 to 5 ms more than a fresh proof at the median, and that includes the answer.

## Found by reading, and then fixed

- **A prefix at an early frontier** passed over every key that was written later. Folding the
  frontier's records with `Merge` would have bounded the time, but not the memory, since it keeps a
  unit's request ids. Now a scan that has passed more keys than the frontier has records takes its
  next keys from those records. At full size, a page at a frontier of 10,000 records takes 88 ms. I
  did not time the old code.
- **A rebuild** took equal runs from each log, so short logs finished long before the busy ones, and
  an old frontier would lie in another epoch for each unit. Logs now close the same share of their
  gaps in each round. After a rebuild of 280 million records, the hottest sum at half size took 8.9
  ms, against 8.7 in an index built live.

## Starting

Replay costs by the record, and checkpoints were spaced by bytes, so 256 MiB of small records was
two million of them. They are now also spaced by count. An epoch stayed in RocksDB's write buffer
until the next one came, and is now flushed at once.

A wrong guess: at every size a query came 3.0 s after the first proof, and I blamed the index. It was
my own second request for a fresh proof, which waits for two inventories of an idle hub.

## Rot under the page cache

| Option | Verdict |
|---|---|
| Read with `O_DIRECT` | Some file systems refuse it. And the reads that then name the damaged records would still see the good cached copy. |
| `posix_fadvise(DONTNEED)` just ahead of the scrubber | Chosen. The scrubber's read fills the cache again, with what is really there. |

On ext4 on a loop device, I changed a byte of a record in the backing file while its page was cached.
The old hub stayed `complete` for the 24 s that I watched. The new one reported the damage within 3 s.
My first try showed nothing for either: the record was in the file's last page, which a later
write seems to have put back. The price is 4 MiB a second of real reads, and a good cached copy thrown away that
could have mended the record.

## A quicker fill

A round of 4 MiB gave each unit six records under one head, and the lanes waited for each other after each. A round now has 100,000 records. The fill went from 68,000 to 76,000 records a second
(eight quiet cores) to 169,000 (a shared machine, one run), and the hub's CPU from 25 µs a record to 12. At that rate 280 million take 28 minutes, where 20 were wanted. With eight lanes the hub turned
requests away for want of memory, so there are still four.

In that run, with 3 million records, a killed hub served after 3.4 s and answered after 3.7. So it is the start that misses 3 s, and not the index's catching up. We did not profile it.
It replays up to 256 MiB, which a closer checkpoint would cut.

## The full 200 GB, for release 0.4

[The manual](figures-before-0.5.md#a-store-of-200-gb) has the command and the figures. The fill ran at 145,000 to 148,000 records a second.
The hub stopped storing columns at 2.35 GB, as its disk was nearly full, so it coded nothing while it was measured at full size. That flatters its CPU
against the smaller size. The load of the machine also differed, so 55 µs against 44 to 67 shows only that there is no large growth. Scrubbing and a rebuild were not timed.

The first run ended with a timeout in `muster query --contested`. The kind's table had been saved at 28 million records, and had to take in the rest.
`large-store` now asks once with a long timeout, and reports that wait apart. That changes the method only: a user's first command can still time out.
With the table made, the command took over eight minutes. Unlike 0.3 it asks for every report of each key. The hub also
[went through the whole kind for each page](bugs/contested-list-takes-minutes.md).

The third run, at a load average over 100, was stopped by a time limit near the end of its questions. They took up to twice as long as in the second: 266 ms for the count, and 34 and 48 ms
for the latest reports and the roads.

To seed a hub, we ran `keygen`, `roster add` and `join --roster`, put a btrfs snapshot of the stopped hub's `data/` in the new folder, started both and
submitted the change. The new hub held all 282,762,427 records, gave the same sum as the old one, and its proof verified. This was one run.

These changes went in before the runs, and **have no measurement of their own**. The figures beside them are from different stores and days.

| Change | Before | In these runs |
|---|---|---|
| Tables are kept over a restart (`cea4894a`): the first count | 10.7 s | 2.8 s |
| A start does not wait for threads of low priority, or for a first scrub (`f0cf7469`) | 5.1 s | 1.7, 2.2 and 4.4 s |
| Prefetched records are handed to their reader (`80ff4ea4`), with the prefetching itself: a page, p99 | 1.7 s | 161, 258 and 398 ms |

Three more were built and left out. One build had all three, and each run began on a new snapshot of the full store, with nothing cached.

| Tried | Without | With | Verdict |
|---|---|---|---|
| Read one cold key's reports side by side, and keep more index files open: p99 of 500 keys, in turn | 39, 29, 28 ms | 33, 31, 33 ms | No gain. Such a key has about two reports |
| Read side by side what a crash cost the index: first answer, in turn | 2.4, 1.5, 1.4 s | 2.4, 1.9, 1.6 s | No gain |
| Read long `set` series side by side: the first contested list, with no table | 29 s | 19 s | One pair, run at the same time |
| The same, from the table of 28 million records | 42 s | 31 s | One pair, with 170 MB more memory |

The last is worth measuring properly. It also shows that going on from a very old table is slower than making a new one, which can use the index's folds.

## Left

- A cold key takes 2.5 times as long at full size when its files are not in memory, since a seek
  reads a block in each of RocksDB's sorted runs. From memory it takes the same time.
- Right after a fill at 470,000 records a second, the hub took 93 µs a record at peak load, and 42 in
  the next run. Compaction was still deleting files, so I take it to be that. Nothing slows a writer
  down for it.
- Mending one page of `tree` still replays the whole store. Rebuilding a lowest page from the tables
  between its neighbours would be a second way to make pages, and would not cover upper pages or forks.
- A cluster of one keeps whole copies as its columns and codes little within its budget, so the
  50,000 column files of a full hub were never on the disk.
