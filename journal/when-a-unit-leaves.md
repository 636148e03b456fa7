# When a unit leaves its hub

This replaces the rules of [unit-failover](unit-failover.md), and the separate [standby link](standby-links.md). Figures are from the timed simulator, as
acknowledgment p50/p99 in ms unless stated. Most are medians of 4 to 12 seeds, and those marked * are one run. The hub's sending and the pacer were replaced at the same time, so compare only within a row.

## The problem

A unit judged its hub by learned reply times and by the age of its oldest record. So it left hubs that were all equally slow, and sent its backlog again at each. New records
waited behind that backlog, unless the old hub still answered. Its credit was 0.8 s of its own rate, which cannot fill a longer path.

## The design

- **Three waits, one estimator.** A unit waits for the transport's acknowledgment, the hub's answer, and a save. Each has a least time from the round trip, and a `Patience` that other hubs' offers and needless moves raise.
- **Progress** is all that the hub owed, or 64 KiB of it. Hubs time their own units by the same `ProgressClock`, and offer twice the upper quartile in each welcome. That needed no new message.
- **Trials.** With a stuck backlog, a unit sends another hub only its oldest records, and keeps that link. It moves when receipts come from there.
- **New records take turns** with those that are sent again, and the hub keeps them beyond the gap. That replaced sending to two hubs at once.
- **The unit's own link limits its queue,** so a hub with no queue can give a share of its memory as credit. A unit says so with a new tag on its hello, since one of 0.4.1 would put all that on a thin link.

## What went wrong on the way

| First form | What it did | Mend |
|---|---|---|
| Any hub beats one that is silent for 350 ms | On full links hubs only seem silent: 95 moves among 48 units, and 5,803/16,568* | The other hub's offer counts here too: 8 moves, and 4,429/11,727* |
| Move on offers alone, and double the patience each round | After 20 s of failing hubs a tour took 30 s for each, and sent everything again. The mended hub was not found in 90 s | Trials |
| A hub's offer counted the asker's own stuck link | An idle hub offered 9 to 40 s | It leaves the asker out |
| An answer is late after 500 ms | A lost packet on a full link passed for a hub that discards | 2 s and four round trips. The wait for a save catches that hub sooner |
| Batches were counted by their estimated size | It is a byte a record too high. After 14,000 records, 14 kB seemed never to arrive, and starved hubs passed for silent: 4 `refused_in_partition` in four seeds of `starved-partition` | Exact frame sizes: none in four |
| Acknowledged bytes say which batches have arrived | Not on a [thin, lossy link](bugs/thin-unit-late-on-busy-machine.md) | It drains first |
| Quiet units ask for quotes | 10,000 units on cold hubs made 2,600 handshakes for 4,700 records* | Only after five batches: 78* |
| A round of asking ends when no hello is unanswered | Where hubs took 3 s, the next hello always left first: 220 messages in ten minutes | Only earlier hellos count: 60 |
| The first window covers the write rate | A burst went as hundreds of small batches | All links share one meter of what was delivered |

**A wrong guess.** The small peak's p99 went from 232 to 311, and I looked for it in the moves. It is where units start. Simulated hubs listen only after the units' first dials,
and the old back-off left the busiest home with 8 records in the first second, against 119. With both builds started at home, it is 350 before and 340 after, and 301 and 294 when a hub dies.

## Each mechanism switched off

Five hubs, and 30 units at 800 records a second, unless stated.

| Off | Case | With it | Without | |
|---|---|---|---|---|
| Asking after 350 ms of silence. The rival waits 2 s and four round trips | A hub pauses | p99 530, worst 933 | 876, 2,489 | Kept |
| The spare link of a busy unit | A hub dies | p99 309 | 536 | Kept |
| Quotes | A hub stutters; its uplink thins | p99 481; 1,117 | 684; 1,806 | Kept |
| `QuoteRound`'s sum of borne delay. The rival asks 0.5 s after any rise | The same | 481; 1,117, with 110; 129 hellos | 515; 1,045, with 176; 226 | Kept |
| Keeping away from a hub that failed | A home withholds | p99 312 | 909 | Kept |
| Offers | All syncs take 2 s* | p99 8,233, with 365 hellos | 10,386, with 953 | Kept |
| Patience with handshakes in a crowd | 2,000 units return* | 3,660 hellos | 4,944 | Kept |
| Trials | Two of three hubs withhold, on a thin uplink | 152/17,329 | Most records never saved | Kept |
| Growing patience with each round of quotes, and the rule for a unit's first record | That crowd*; an overload* | p99 2,663; 13,810 | 2,663; 13,965 | Deleted |
| A returning unit's trust in its own hub's word | The same two runs | As above | As above | Kept for now: the crowd was too small to need it |
| New records first | A hub is lost in a partition | 9,955/27,652 | The same | Kept: it changes when records are accepted, which this figure does not show |

The rivals were switches in a scratch build. These were not tried: the rest after a slow welcome by itself, the gathering by the span of unanswered batches, early batches, the wait before a needless fill,
and staying for a fill that the other hub would need too.

## Costs

- Where no hub saves and all take 9 s over a dial, a unit makes no further dial, as before. But it sends 60 messages in ten minutes, twice as many as it did, since it says hello on two spare links every 30 s.
- A liar that saves 64 KiB in each half second keeps a unit, however fast that writes. Telling it from a fair share in an overload would take a trial of that size.
- The package is longer than it was. Trials, parts and the order of sending are new, and little of the choice among working hubs could go.
