# Pushing back, and the highest rate

## The problem

Fifteen hubs on one machine held 40,000 records a second in one run of two, and past that lost goodput. Three
things showed in profiles and in a log of each hub's controls:

- Each unit might have 8 MiB unsaved, with no limit on the sum, and a peer's send queue held 2 MiB.
- Hubs batched by holding bundles. That spares other hubs' signature checks, but not the unit's sync, its
  signature or its hub's messages. The 900 units synced each record, and the disk took 24,000 writes a second.
- The only sign of strain was a late timer, which misses queues at the disk and on other threads.

## What we built

| Part | Options | Chosen, and why |
|---|---|---|
| Where to wait | In the hub's bundle, in the unit, or both | The unit (`Gathering`). Two waits in a row add up, and only the longer one joins runs. The bundle's extra wait fell from 400 to 60 ms. |
| The sign | Timer lag, or how late saves are | Both, by the median hub. Saves show any queue; lag shows the one busiest hub. |
| The limit | An allowance for each unit that shrinks, or one window for the hub | One window (`SaveWindow`): what is saved in the time that a save should take. Shrinking by steps undershot, and heavy units starved beside idle cores. |
| The unit's sync | At once, or when its batch is due | When due, for `submit` alone |

On `cpu-overload.json`, one run each on a shared machine, during the 15 s of overload:

| | Saved each second | Wire bytes | Lightest tenth, p50 / p99 | Heaviest |
|---|---|---|---|---|
| `eeef176` | 12,000 to 41,000 | 1.25 | 3.6 / 13 s | 21 / 32 s |
| `9cd14b1` | 30,000 to 84,000 | 1.17 | 2.7 / 6 s | 16 / 26 s |

The constants are the first that worked.

## What went wrong on the way

- Gathering was capped by the rate of stored records, so that a slow disk at low load would not cause it. Under
  overload that rate falls, so the cap took gathering away when it was needed. It lifts while units are held.
- A held unit had "enough for a batch" for ever, and so synced each record again.
- A unit with nothing saved for 5 s lost its limit. With 15 hubs on 6 cores that was every unit, and goodput went
  to nothing. It now gets a batch a second while CPU or links are short. A similar run then saved a steady 6,000.
- Starved loopback links passed for distant ones and moved to datagrams, with round trips of 5 s.
- Units that all began within one tick each took the whole window. A model test found that.
- We tuned on near hubs alone. On `overload.json` late saves caused gathering, which widened the window past the
  1.5 s at which a circuit drops bundles: 1.96 wire bytes, and saves that took 13 s. Now it is 1.50, against 1.38
  for `eeef176`, and the heaviest tenth's p99 is 49 s against 39. So full links are still handled a little worse.
- Letting the generator have 2,048 carrier threads for its syncs took it to about 8 cores. With a platform
  thread for each outbox it took 6.6.

## Where the cores go

At 100,000 a second with data in memory, which is held at a p99 of 1.6 s with units gathering for 200 ms:

| | Cores |
|---|---|
| Hubs' loops: TLS, decoding, splicing | 7.3 |
| Hashes and heads | 3.2 |
| Index | 2.6 |
| Commits | 1.5 |
| Compiler | 1.2 |
| Units' sockets, sampling, collector, proofs | 4.4 |
| The 900 units and their generator | 7.0 |

So twice BookKeeper's rate needs more than these 32 cores. On disk the device is the limit. A record costs each
hub about 900 bytes of writes. The disk took 1.1 GB/s, but in seven of twelve runs above 20,000 a second it fell to
about 0.4 after 12 GB or more, with the hubs' loops idle. We first took that for a fault of ours, since it came at
the same count of records twice. Plain synced writes on a like machine fell too, from 2.0 to 1.2 GB/s after 8 GB.
A fresh virtual machine also spends 3 cores on the first touch of its page cache.

## What is left

- `one-machine-peak.json` is no steadier: p99 1.3, 1.5 and 14 s. In the bad run only the heaviest units fell behind.
  [one-core-stalls.md](one-core-stalls.md) found the cause later.
- Gathering is proportional to lag, so it settles where the busiest hub is still full.
- Handshakes take 0.4 of those 20 cores. Shedding by share did not clearly lower that.
- One run of `cpu-overload.json` at `f227839` saved almost nothing from its first second until 35 s, while the hubs
  used a quarter of their cores. We suspect other work pinned to those cores, but its logs were not kept.
