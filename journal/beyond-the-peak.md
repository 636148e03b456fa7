# Fifteen replicas beyond the peak's rate

## The problem

At 50,000 records a second, release 0.4.1 acknowledged in seconds, and BookKeeper in a quarter of one. This is the load of `bench/run hold`, on virtual machines with 32 AMD EPYC cores and one disk.
Pairs are the acknowledgment at the high rate, p50/p99 in ms. A percentage is the share of the cores that the host took.

**BookKeeper is still ahead.** With switches for the changes below, runs of 9 s gave 215/422 and 216/475, where the old waits gave 360/642. BookKeeper gave 114/209, at 60,000.
The form that was kept has no clean timing of its own.

## Where the time goes

| At 50,000 a second | Measured | The limit |
|---|---|---|
| The hubs' CPU | 21 to 24 µs a record, or 16 to 18 cores | 9 µs by arithmetic. BookKeeper takes 7 to 15 |
| The units' and readers' CPU | 7.6 to 8.6 cores, of which a fifth to a quarter is sleeping and waking | |
| The disk | 720 to 770 MB/s, in 13,000 to 25,000 writes | The payloads alone are 525 MB/s |
| The slowest 1%, before | 466 ms for the unit's own sync, 32 to be accepted, 38 to be saved | |
| The slowest 1%, with the switches | 211, 122 and 125 ms; mostly in the 4 s after the rate steps up | |

A hub's profile is flat: the index 16%, SHA-256 7 to 10, head checks 9, compilers 7 to 10, the cipher 5, coding of columns 5, wake-ups 4, files 3 and sending 3.

**The disk sets the highest rate.** On one of two machines it fell to between 400 and 600 MB/s after 10 or 11 GB, and a whole run writes 20. A hub stores about 880 bytes for a payload of 700: 820 in a segment, 41 in the tree and 17 in the index.
BookKeeper writes little more than the payload until the run is over, so on such a disk no saving of CPU can overtake it. It too missed 70,000 and 80,000, with a p99 of 2.4 and 8.2 s.
In memory, 90,000 a second gave 529/4,382 before and 1,766/8,463 (4%) after, with the cores full: the hubs took 21 and the load 9.5. So 90,000 needs a disk of 1.3 GB/s, and about a fifth less CPU.

## Longer commits under lag lost

Commit 64cba871 spaced commits and lengthened the socket's rests once most hubs lagged by 5 or 6 ms. The rows differ in their length and in the number of turns to sync.

| | With it | Without |
|---|---|---|
| 50,000 a second | 533/1,277 (1%, profiled, the machine's first run) | 282/523 (0%) |
| | 2,323/6,973 (5%, a first run) | 939/3,617 (2%) |
| | 2,343/7,234 (13%) | 364/745 (1%) |
| | 2,586/6,744 (3%, a first run); 1,492/4,161 (7%) | 568/1,078 (0%) |
| | 1,693/3,845 (2%) | 336/943 (0%) |
| | 507/1,204 (10%) | 278/720 (2%) |
| `one-machine-peak.json --until 28` | 1,460/3,725 (14%) | 411/1,241 (5%) |
| | 213/630 (2%) | 166/747 (0%) |

The host took more in every run on the left, so these overstate the loss. But it saved no CPU on the quiet runs (44.6 µs against 43.7 in the last row), and the simulator had [shown a loss](goodput-in-a-surge.md) too.
The spacing of commits is deleted. Rests now grow only beyond a lag of 40 ms, for the sake of starved cores. The two halves were not raced apart.

## What was kept

| Change | By itself |
|---|---|
| Beyond 20,000 a second, hubs and units gather as they would for a lag of 1 ms for each 2,200 more. Beyond 30 MB/s the socket rests 3 ms | Fixed waits of 70 ms for units, 12 more for bundles, 15 for commits and 3 for rests gave 215/422 (1%), against 336/943 and 278/720. With 100, 20, 20 and 4, and 16 turns, it was 216/475. Those trials also capped the units' wait. The kept form has neither the cap nor the longer commits |
| 24 outboxes of a process may sync at once, and not 8 | The slowest 1% waited 483 ms for their sync with 8, and 260 and 301 with 32. But more batches then filled the cores, so without the longer waits the p99 did not fall. In `one-machine-peak.json`, 8 gave 181/489 and 41.0 µs, and 32 gave 213/630 (2%) and 44.6. It is no gain for a unit with a disk of its own |
| Beyond 30 MB/s, columns are coded only when a sample asks | 1.1 µs a record, or 5% of a hub. Coding resumes when the surge ends |
| A method that the rehearsal missed is compiled after 1,000 calls, and not 10,000 | On one core, 42.8 µs against 43.7, which is within the noise. With a threshold of 500, interpreted code fell from 10% of a hub to 4% |

[An earlier trial](cost-of-a-unit.md#the-race) of gathering by the rate showed no gain. It lengthened only the units' wait, and the disk slowed in those runs.

The load generator's JVM now compiles sooner too, since the commands' archive made it put off every method of the lab. That is no gain of Muster's, and was not timed.
`bench/rank` has 200 units and a gentler climb. In its one run the records were made on time, and its only warning was that the host took 7%.

## The last race was spoilt

Whole runs of the kept form and of 8a1e279f, in the order run. The host's share and its disk decided them.

| | 50,000 a second | Higher |
|---|---|---|
| The kept form | 4,171/14,507 (13%); 392/6,280 (10%) | 70,000: never (30%) |
| 8a1e279f | 899/4,826 (1%); 6,598/never (27%) | |
| BookKeeper | 1,631/9,970 | 70,000: 132/2,398 |

`one-machine-peak.json` then collapsed on the kept form, and left records unsaved at its end. The host took 16%, and the disk wrote 200 MB/s of the 460 that the file needs. We blamed those, and were wrong: [it was the code](bugs/full-cores-save-later.md), which may have spoilt the table's runs too.
On a quiet machine, 8a1e279f had given a report-to-proof of 214/548 with no warning. So the waits of 560 to 700 ms for a unit's own outbox, [seen before](checking-the-finished-flow-control.md), did not come back: that stage took 60 to 133 ms in the quiet runs.
A disk that slows after 11 GB would explain them, as they began at second 40. The slowest records are now the busiest units', which wait 200 to 600 ms to be accepted.

## Raced again for 0.5

BookKeeper is still ahead. These have [the loop's order mended](order-on-full-cores.md), unless they say otherwise.

| At 50,000 a second | Acknowledgment | CPU, µs |
|---|---|---|
| `bench/run hold`, whole: Muster, and then BookKeeper on the same machine | 2,756/16,845; 27/1,853 | 16.7; 17.0 |
| BookKeeper on another machine | 27/2,904 | 17.7 |
| Muster for 12 s on a quiet machine, with units served first | 171/1,273; about 160/280 until the disk slowed | 20.5 |
| The same in the mended order, with no pacer at units | 158/289 | 20.6 |
| Two more such runs, with other switches | 207/4,345 and 244/5,596; the disk slowed after 6 s | 19.2; 19.5 |

**The disk decides both the median and the tail.** A run of 32 s made a million writes, or 32,000 a second, which is all that the disk takes. Most are the units', since 900 outboxes sync in turn.
So in the best run a record waited 81/218 ms for its unit's own sync, 19/95 to be accepted and 34/112 to be saved, with the cores 69% busy. BookKeeper's writers have no disk.
When the disk slows, the median hub's lag goes from 3 ms to 300 within two seconds. The disk takes 1,080 bytes for each copy of a record of 700, with the units' part.
A sync of an outbox could write less only by giving up the copy of its watermarks or the check of its size.

None of these was kept. The commit "Keep the trial of wake-ups, sync turns and commits in a surge" has them. The runs had 8 s at the high rate, on one machine.

| Option | Acknowledgment |
|---|---|
| None | 1,277/3,925 (5%); 328/701 |
| Twelve turns of their own for outboxes with 24 records waiting | 324/774; 281/683 |
| That, with commits 20 ms apart and 40 turns | 772/1,483 (1%) |
| That first option, gathering half as much beyond the peak's rate | 603/1,192 (1%) |
| The committer is not woken while it rests between commits | On four cores, three pairs: 2 to 5% less CPU in the loop, more in commits, and no fewer wake-ups in all |

## Tried, and not kept

| Option | Result |
|---|---|
| A rehearsal with thresholds a tenth as high, so that more is compiled ahead | With four cores a hub, compilers took 1.0 and 2.2 µs a record, against 2.0 to 2.4. On one core the hubs were still compiling when the load came, and the p99 of its second second was 7 and 9 s |
| Deeper inlining, in either compiler | On a busy machine, compilers took 1.6 and 2.6 times as much in the first 35 s, and the rest gained less |
| Units gather for at most 60 ms, whatever the lag | 209/600 against 213/630 at the peak |
| 64 turns to sync | 364/745 (1%), with half as many writes again |
| Eight carriers for the load's virtual threads | About one core of eight less. It changes only the generator |

## Weighed again, and not built

On sixty machines a hub took 55 µs a record, against a target of 30.

| Option | The most that it could save there | Why not |
|---|---|---|
| Direct writes into space allocated ahead | 2.5 µs. From C, a commit of 600 kB took 239 µs of CPU for 427, and no less time | Most of that is a virtual machine's first touch of its memory: commits took 3.9 µs a record in a machine's first run, and 1.8 in a later one. Samples and queries would lose the page cache |
| Segmentation offload, or many packets to a call | Sending and receiving are 6 µs, of which about 4 are in the kernel | A probe on such machines [saved 0.5 to 1.5](cpu-at-peak.md#what-did-not-pay). Netty's is the only kept library for it, and [does not fit](steady-path.md) |
| Each tree node hashed once | 0.2 µs | |
| Outboxes allocated ahead | One of a sync's three waits, or about 6% of a unit | Recovery and the check for a second writer go by the file's size |

Together they would leave about 50 µs. The rest is paid for each packet, bundle and receipt, so only fewer of those can reach 30.

## Wrong guesses

- *A unit's cost is its hops between virtual threads.* With the link on one platform thread the units took 7.9 to 8.4 cores, and 8.2 before. A batch still sleeps about ten times, for its sync, its packets and their timers.
- *A short run avoids the slow disk.* Runs of 13 GB still met it, and those of 10 GB mostly did not.
