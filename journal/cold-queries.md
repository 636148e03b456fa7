# Queries at ten a second

## The problem

At peak a hub gets ten queries a second, and their p50 and p99 were 5 and 48 ms. At a past frontier
they were 29 and 138. A warm benchmark shows none of that, so I ran two hubs with four cores each
at 20,000 records a second, with the readers on the hubs' cores and the units apart. It gave 7/59 and 31/108.

## A past frontier

The hub built a proof for it. That reads the tree of each of 900 logs at a size some seconds old, which
has left the page cache, and each page is hashed when it is read: 11 to 14 ms of CPU when warm. The
proof was larger than a current one, too, since every log needs the tiles up to its head.

| Option | Outcome |
|---|---|
| Cite the hub's own earlier proof of that frontier, if it still has it | Chosen. 17 to 7.5 ms at p50, side by side at 8,000 records a second; on 60 machines, 40/171 to 10/60 |
| The caller names its proof, and the hub signs for that hash | Not built. It would serve other hubs' frontiers too, but the hub must still find all 900 roots |

With a machine for each hub, the lab always asks a hub about its own frontier. **Another hub's frontier costs what it did.**

## One key

I expected interpreted code and hot keys. A fifth of the samples were interpreted, and a fifth in the quick
compiler's code. A key that nobody writes took 5 ms and the hottest 8. The work is spread thin, over HTTP, the
token's file, a seek, a signature and JSON, all with cold processor caches, and a query wakes a thread seven
times. On the real machines it is under 2 ms of the hub's CPU in 7 ms of waiting.

| Tried | Outcome |
|---|---|
| Lower thresholds for compiling | No difference that a crowded machine could show |
| Folding a hot key with no copy and no `BigInteger` for each posting | Kept. A page of 18,000 parts went from 48 to 24 ms, in runs under different loads. One key's p50 did not move |
| Past frontiers and the checker in the start-up rehearsal | Kept; not measured alone |
| Epochs of a different size at each hub | Kept, since all hubs had been compacting in the same second |

The p99 on real machines is still 48 ms. I did not trace single slow queries there. Collections and waits for a
core are each long enough to explain it, and neither is in the read path.

**The first reads of a run took 0.15 to 1 s,** about half in the hub and half in the lab's reader, to load HTTP,
Jackson and the checker. The lab now makes two untimed reads before time zero. That is a change of
method and no gain: a hub's first reader still waits. A hub could read from itself at start, but then
every hub would build a proof that nobody asked for.

## The large store again

A search for an old frontier's folds now starts where the last one ended, for any key. At 28 million records the hottest
sum at half size went from 10.3 to 5.9 ms, under different loads. At 100 million it is still 11 ms, and three quarters of the search is
reading chunks. The benchmark takes exactly half of each log, which is no single moment, so its frontier probably
spreads over more epochs as logs grow. A real frontier lies within one or two.

A filter by prefix would spare a cold key most of its sorted runs. But RocksDB's Java API has only prefixes of a fixed
length, and when nothing is cached a filter's block costs the same read as the data's. The 93 µs a
record after a fill did not come back at 100 million records (53), and I could not run 280 million again.

## The unit proof

Only tests used it. It is the namespace proof that the design rests on, so I gave it a use: the first
page of one unit's records carries it, and `query --unit` fails if the pages stop short of any branch.
