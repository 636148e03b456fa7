# Proofs at peak: their bytes, and the time to make them

## The problem

On 60 real machines a proof was 390 kB at p50 and 466 at p99, against 400, and took 58 and 194 ms to
check. Timestamps on those machines also put 30/61/110 ms (p50/p90/p99) of report-to-proof between "41
witnesses are covered" and "the proof is built", and 12 ms more between that and the reader.

I measured with a scratch model: a real store of 3 million records under the real prover and checker,
with bundles that take one or two hops, 2% of them 100 ms late, and an inventory every 54 ms. It
flushes the processor's caches before each build, and gave 376 kB without being fitted. The machine
was shared, so times are from runs made side by side.

## Bytes

148 kB is the roster and the heads. Nearly all the rest is tiles, and they depend on the span of time
from the oldest witness to the frontier: a log that grew within it needs all its peaks, and each
distinct size a tile or two.

| Median kB | No hub lags | Ten hubs lag by up to 300 ms | By up to 600 ms |
|---|---|---|---|
| Before | 376 | 437 | 526 |
| Of the covered witnesses, the 41 that list most, in place of the first 41 by id | 368 | 416 | 491 |
| That, and 10 ms of waiting for more to choose from | 370 | 375 | 379 |
| No waiting, but the frontier stops at the witnesses (chosen) | 340 | 381 | 462 |

**The frontier stops at the witnesses.** By the time that a hub holds what they list, it also holds
another 100 ms of records, which add tiles and nothing to the claim. Leaving them out needs older
heads, so the store keeps the last eight of each log, as bytes. I expected 65 kB and got 30, since the
witnesses include each record's first hub. On the real machines, with both changes, proofs were 353/377
kB, where a shorter run of the old code that day gave 371/427.

It has a floor: the last proof, what waiting readers need, and what the hub held 250 ms ago. A quiet
hub leaves nothing out, so `append` and then `query` works as before.

**It let a liar in, for half an hour.** I took each log's length from the witnesses' sizes. But a
witness may also spell out its entries, and the hub goes by those. One that gave a small size and
spelled out a longer entry was counted, while the entry lay beyond the frontier, so the hub said
`complete` over a proof that the checker refuses. The simulator did not find it; I did, when
changing the writer. The same reading showed that the frontier must keep what hubs have listed for
longer than `max_age`. `ShortProofTest` has both.

| Not kept | Why |
|---|---|
| Waiting 10 ms for better witnesses | It does the most against laggards, but it adds to report-to-proof just when that is worst |
| Keeping old inventories on one grid of times for all hubs | For a prover 1, 5 and 15 s behind: 375, 441 and 521 kB, against 355, 468 and 587. I also thought that thinning dropped the inventory which a slow fresh read wants. It did for only 3 hubs in 59 |
| Head times as deltas, unit ids from the roster, standings by index | About 12 kB by arithmetic, for a new format |

**Still large: 1,749 kB while 18 hubs caught up.** A prover that lags does not explain it, as the
second row shows. Witnesses that are far behind would: each one adds about 130 kB by arithmetic, and once a
read has waited a second, any number of them may stand in for hubs that the prover has not yet
covered. Admitting them only when few others are pending should cure that, at some cost in the time of those reads. I
did not build it.

120 kB stays out of reach, for the reasons in [proof encoding](proof-encoding.md).

## Time to build

The profile was flat: cache misses in 900 trees, about 15,000 hashes, and nine passes over 41 times 900 entries.
Three runs gave 13 to 17 ms of CPU before, and 9 to 10 after these:

- The writer takes witnesses as sizes. It used to be given their roots, and looked each one up again.
- Witnesses' signatures are checked during the wait. My first version tested every inventory at every
  wake-up, which on real machines was 29% of the thread's work. It now looks from the newest back.
- Fewer sorts, and a table in place of a search in `StateRoots`.

The builder also rested as long as it had worked, so a fresh reader could wait for another's build
twice over. It now has a burst of four. And the Java client takes the proof as bytes (`format=split`), where it took
it as 500 kB of base64; I did not time that alone.

With the first of these changes (`788203a`), real machines gave 22/43/84 ms, on about 9 ms of CPU. The rest is waiting for a
core. So I wrote the proof on a second thread while the first checked the witnesses (`c9ea38f`). On four cores
kept busy by other processes, taking turns in one JVM, that gave 12.3 ms against 12.3, and 11.6 against 12.2
in another run. I removed it.

## Time to check

Two thirds is 850 signatures, and a second later nearly every head is new, so remembering them saves little. Spread over
four cores, a check went from 33 to 17 ms beside a lightly loaded hub. Beside real hubs at peak it went
from 81/289 to 58/184 ms, between two runs in which much else changed too. At 43 µs a signature on those machines, they alone are 37
ms of CPU, so 100 ms at p99 needs an idler machine or batch verification, which our libraries lack.

## A fresh read on an idle cluster

It still takes 1.4 to 2.5 s. To make it a round trip, the read would have to send a nonce and the peers to answer
it. A budget could keep that from flooding the links, but it would be the round of messages that the design rules out.
