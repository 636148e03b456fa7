# What a unit costs

## The problem

Fifteen hubs on one machine acknowledged 50,000 records a second in seconds, where BookKeeper takes a quarter of one. The 900 whole units took eight cores of 32, and we took the loss
for a lack of CPU. But the cores were a quarter idle, and the median was already 850 ms in the warm-up, at 20,000 a second or less.

The same run in slow motion, with no more CPU for each record, had a median of 51 ms in its warm-up. Slow motion makes the disk look eight times quicker, so **it was the disk.**

## Hundreds of syncs at once

A C program on a busy machine played 900 outboxes, which offered 18,000 syncs a second, beside one hub's commits. Each row is one run of 2 s.

| Outboxes that may sync at once | Syncs a second | The hub's commit, p50; the slowest, ms |
|---|---|---|
| No outboxes | | 5.9; 10 |
| 900 | 9,900 | 48; 124 |
| 32 | 13,800 | 4.5; 8.4 |
| 8 | 10,900 | 1.8; 7.6 |

The disk has one queue, and takes about 30,000 writes a second. A sync is three of them. A hub's commit is six, one after another, and each waited behind every unit.
Hubs then report that wait as lag, and tell units to gather for 600 ms.

So a process now lets eight outboxes sync at once. The others gather records while they wait, and go ahead after 500 ms, in case those eight are on a disk that hangs.

**This and the shared check below help only a process with many units,** such as the lab's. They make a run on one machine tell of its hubs, and are no gain for a unit with a disk of its own.

## The changes

The profile is of 100 whole units at 4,000 records a second, on a busy machine. They took 377 µs a record, nearly all of it paid for each batch.

| Change | For whom | What it removes |
|---|---|---|
| One sync for each batch, begun so as to end when the batch is due. A unit that may not send syncs once in each wait | Every unit | A busy unit had synced back to back, for each record, in the last 20 ms before a batch. Syncs and their thread were 151 µs. Not measured alone |
| The place of the watermarks' copy is remembered | Every unit | Two reads of the header for each batch: 12 µs |
| The last 32 heads are remembered | Every unit | Signing each again to check its receipts: 8 µs |
| Eight syncs at once | Many in a process | See below |
| One unit checks a bundle's receipts while the others wait | Many in a process | They all got the receipts at one moment, and each found none checked yet |

## The race

These are single runs on a quiet machine of 32 cores, in this order, with the load of `bench/run hold --rates 50000`. All have the first three changes. Cells are the acknowledgment, p50/p99 in ms.

| | The warm-up | At 50,000 a second | The disk's last 8 s, MB/s |
|---|---|---|---|
| Without the last two changes | 887/2,865 | 2,336/10,392 | Uneven, 200 to 850 |
| **With them** | 190/835 | 313/686 | 700 |
| And units gather 3 ms longer for each 1,000 records a second above 25,000 | 253/771 | 540/10,163 | 350 |
| That, and three syncs at once | 341/762 | 2,629/11,322 | 380 |

The host took 4 to 6% of the cores in the last two, and its disk [slowed down](index-after-a-catch-up.md#why-writes-fall-after-12-gb). So they do not rank those options.
Before the other changes, gathering by the rate gave 1,256/3,744 and 3,236/14,015, against 1,103/2,132 without it. It showed no gain in either series, and was not kept.
The commit "Have units gather for longer beyond the peak's rate" has it.

Under `bench/rank` the units took 6.0 cores for 9.7, in one pair. The host took 18% in the second run, so its latencies say nothing.

## The roofline

A hub writes 950 bytes for a record of 700, so fifteen write 710 MB/s at 50,000 a second. The disk gives 350 to 500 once it has taken 12 to 14 GB, and the run writes 18.
So that rate is held only when the host is kind. **90,000 a second would need 1.3 GB/s, and is out of reach on this disk,** whatever the CPU. Runs at 70,000 and 90,000 both saved about 40,000 a second.

A p99 of 250 ms needs each of 900 units to sync at least every 150 ms. That is 18,000 writes a second, beside 700 MB/s. BookKeeper's writers have no disk at all.

## Left

- A sync writes the end of the file, its first page and its size. The first page tells a cut file from a torn one, and the size tells of another writer, so both stay.
- A batch wakes about ten virtual threads, and the lab's generator one for each record. Timers that are set with no wake-up might save a twentieth. That is a guess.
