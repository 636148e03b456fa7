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
