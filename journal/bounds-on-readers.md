# What a reader can make a hub hold

Three hubs with the default 576 MB heap each died of one query for a key that 200 units had set to
1 MB. About 70 readers at 32 kB/s, or 220 slow exports, did the same. Turns bounded how many replies
were being made, but neither the size of a row nor the replies that were made and not yet sent.

## A row too large for a page

| Option | Verdict |
|---|---|
| Refuse the row | It would hide every key after it in a prefix query |
| Split it across pages | A program that reads one page would see some candidates, and could take a contested road for open |
| Replace values by hashes | The hub would read all 200 MB for each query, to show no value at all |
| **Keep the winner and one that differs; name the rest** | Chosen |

With those two, `winner` and `contested` come out as for the whole row, so the code that decides needed
no change. The hub reads 4 MiB, and then only until a value differs. If all values are equal it reads
them all, one at a time. Abridging is a flag of the signed query, which the hub sets only when a page
needs it. So proofs from 0.1 with a 10 MB row still pass a full audit.

## Unsent replies

One budget of 128 MiB covers request bodies and unsent replies. A plain first-come budget would have
let slow readers of large pages starve the 400 kB proofs that decisions need. So a lease needs 16 times
its size free, or half the budget, and its token's own bytes count twice. Pages are charged after they are built, which
wastes the building of a refused one; charging the worst case first would have refused small reads.

| One token, readers at 32 kB/s | Before | After |
|---|---|---|
| 100 pages of 10,000 rows | The hub ends | 7 served, 93 refused with 503 |
| 300 exports with 1 MB records | The hub ends | 8 served, 292 refused |

Bodies were a second way in: 4,096 connections could each hold 17 of 2 MiB. Charging them is
what allowed a body of 12.5 MiB, which any frontier fits.

A client that hangs up cannot simply have its thread interrupted, since that closes any file channel
that it is reading, for all threads. Only the waits for a turn, a proof and the next event can be ended.

## The roster's limit

`init` wrote the roster into each unit's folder: at 100,000 units, 4.6 MB each, or 459 GB. Units now share
64 copies by hard links, and the folder takes 1.5 GB. One copy would pass ext4's limit of 65,000 links.
With that roster and three hubs, a paged query, `--at`, `export --since`, the roll call and `verify` all
worked under the default heap. Only two of the units wrote.
