# Why proofs swell when some hubs lag

## The problem

In `two-provinces.json` on sixty machines, at 4a2463d3, a proof had 3.1 MB at the median and 10.5 at p99. A hub that kept up spent 0.12 to 0.2 of a core on them, and as much again on its collector.
So twelve hubs that were behind made work for the other 48, and for all readers.

These are samples of the prover's thread at two such hubs, in seconds 102 and 190.

| Of 2,418 | |
|---|---|
| Witnesses' state roots | 31% |
| Tree pages that were read from the disk and hashed again | 26% |
| The other tiles | 11% |
| All else | 32% |

The cache had the pages of the last 3.3 s. So the witnesses were further apart than that, though 48 hubs kept up and a proof needs 38.

## The cause

A hub already put off a witness that is 20,000 records behind, by 400 ms. But it then searched for the freshest moment that it could prove. At that moment the evidence is only just enough, by definition,
so it has every hub that can be had. All that a hub far behind lists is held, so each of them was in every proof. Each adds a cut to nearly every log, and a state tree that shares nothing with the others.

## What changed

If the freshest evidence needs such a hub, the prover looks for the freshest that does not. It takes that if it is at most a tenth of `max_age` older, and current for every waiting reader that the other would have served.
So no reader waits longer. Where such hubs are needed, the nearest now come first, and not those with the lowest ids.

The instrument was a program that was not kept: the real store and `Prover`, 15,000 units at the scenario's rates, and a proof every 2 s. Forty-eight made-up witnesses were 0.3 to 1.2 s behind, and twelve 3 to 8 s.
Each cell has the medians of three seeds. The four builds ran side by side, on four cores of a busy machine.

| Each change alone | CPU for a proof, ms | Garbage, MB | Size, MB | Age, ms |
|---|---|---|---|---|
| Before | 144, 151, 156 | 41, 38, 44 | 4.8, 4.6, 5.2 | 510, 510, 560 |
| **No witness that lags** (452fff53) | 80, 73, 73 | 11, 12, 11 | 2.4, 2.5, 2.4 | 610, 560, 710 |
| 8,192 cached pages, not 2,048 | 174, 130, 137 | 33, 31, 38 | As before | |
| Equal entries found by a table, not by two searches | 149, 147, 144 | As before | As before | |

The last two are within the noise there. They stay for when such witnesses cannot be spared, since the real profile had 26% in the one and 4% in the other. The pages cost up to 28 MB of heap.
With no hub behind, a proof took 59 ms and had 2.3 MB, before and after. That profile is flat, and mostly misses of the processor's cache.

One run on sixty machines, seconds 95 to 125, gave these. That build also had other changes, by which half as many hubs were behind, so only a part of the gain is this one's.

| | Before | After |
|---|---|---|
| The prover, µs a record | 6.7 | 2.9 |
| The collector | 7.4 | 5.1 |
| A proof in the whole run, p50/p99 MB | 3.1/10.5 | 2.2/7.9 |

## What the bounds on readers cost

- **Budgets and kept proofs take no CPU to speak of:** 15 of 3,900 samples of three hubs' reads. Among stand-ins, requests took 10.3 to 13.2 µs a record at a much read hub, and 10.3 to 14.0 in 0.5.0, which has neither.
- **The pace that keeps a cited proof for 5 s delays fresh reads once proofs swell.** By a model with one such read in 2 s, it delays none at 2.4 MB, a tenth at 5 MB, and over half at 10 MB, by 1.8 s at p99.
- **It did not end the 410s.** 36,027 reads still failed so. From the code, the request for a proof could wait behind 20 s of plain reads in the client, and again in the hub's line. It now passes both. The next run had none, though its proofs were also smaller.

## Reads at a hub that is behind

Such a hub spent a third of its work on reads in saying why they were provisional. The sum of what it lacks is now made once for each proof, and the walk over all inventories has no boxing.
The walk was still 23% in the next run, where a plain read whose proof had passed `max_age` could cause one. Those reads now share its result for up to a second. That last change was not timed,
and the profile cannot tell those reads from failed fresh ones, which still walk once each.

## What stands in the way

- 1.9 MB of a crowd's proof is the roster and the heads, which the format fixes. Two thirds of a reader's check is the heads' signatures.
- The hubs that get 220 queries a second still fall behind, and 71,528 reads failed there. The lab's readers take 1.6 of their four cores. Of the hub's own 0.4 for reads, over a third is the index, much of it folding
  hot sums with thousands of shares again at each new proof. Adding only the new shares to the last answer was not tried.
- At the plain peak a build is about 12 ms of CPU and a round of checks 45, most of it inside the round trip. The rest of a fresh read is the wait for records, so nothing here moves that.

## Wrong guesses

- That swollen proofs were the price of having too few hubs that keep up. There were ten to spare.
- That the searches among equal entries mattered. The time under them is the look-up of each prefix.
