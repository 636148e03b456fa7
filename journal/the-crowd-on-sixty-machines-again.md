# The crowd on sixty machines, again

## The question

Written before the machines were borrowed.

`crowd.json` [collapsed at its peak](sixty-machines-after-the-flat-path.md#the-crowd) for want of cores. Does it still, after [the work on its CPU](cpu-in-a-crowd.md) and [its reads](reads-in-a-crowd.md), and what limits it now?

One machine cannot say. Stand-ins do not slow down for a hub that lags, so one hub among them shows no collapse. Sixty hubs at a seventh of the speed filled all 32 cores, with no faults and no samples,
and the whole file does not fit that machine's disk. The file names 60 hubs of four cores.

## The method

One whole run on 66c37c10, as before: a four-core virtual machine for each hub, emulated links, lean units and 1,500-byte packets. One thing changed in the machines, and is no gain of Muster's.
The units' ten machines had eight cores and not four, since they had been overloaded too.

## The answer: it still collapses

No violation, and all 2.5 million records were saved in the end. From second 60 to 104, before any fault, 16,700 of 20,000 records a second were saved.

| | 9693b572 | 66c37c10 | Target |
|---|---|---|---|
| Reads `complete` | 88% | 93% | |
| Acknowledgment at the peak, p50/p99 | 2.2/84 s | 2.3/88 s | p99 700 ms, with the proof |
| Others' report-to-proof while 5,000 units return | 557/3,991 ms | 271/669 ms | 1.5 times about 310 |
| Those units' backlogs saved | 2.6/9.5 s | 5.5/10.04 s | p99 10 s |
| Checking a proof, p50 | 291 ms | 186 ms | |
| A hub's memory | 1.8 GB | 1.8 GB | 2 |

The ramp shows where it breaks. Each row is one second, and no rate was held.

| Records made | Acknowledgment, p50/p99 ms | A hub's cores |
|---|---|---|
| 5,287 | 193/302 | 1.0 |
| 9,910 | 223/360 | 1.26 |
| 14,572 | 323/536 | 1.52 |
| 17,608 | 473/819 | 1.71 |
| 20,381 | 939/2,373 | 1.82 |

## What limits it

- **Cores.** Between seconds 80 and 90, three of the five hubs' machines that we looked at were over 90% busy: the hub 2.0 cores, its readers 0.6 to 0.95, and the virtual network 0.5 to 0.7. The units' machines were 30% busy.
- **A hub needs a whole core at 5,000 records a second,** and only about 55 µs for each further one. So some 0.7 core does not follow the rate, and nobody has broken that down on these machines.
- **The busiest hubs fall out.** Eight hubs stopped taking pushes, one of them the killed one. `h10` and `h8`, which are heavily read, fell 1.5 and 1.4 million records behind. `h10` and `h0` had 92 of the 101 slowest proofs.
  `h10`'s machine was a third *idle* then, so it was not short of cores. Its loop took 47 µs a record against the usual 27, and its reads 37 against 7. Our guess is that one thread cannot plan pulls for 10,000 lacking logs.
- **Thin uplinks fill in the overload.** Their longest wait to send was 4 s at the median hub.
- **Busy units starve.** The slowest acknowledgments waited 86 s to be accepted, and 0.5 s more to be saved. `u11`, `u16` and `u21` had the most.

Over the whole run, an ordinary hub took 125 µs and 17.6 kB a record: the loop 27, head checks 18, packets 14, the emulator 13, the prover 10, the collector 8, compilers 7, reads 7, commits 4, the index 3.5 and sampling 3.

## What to try next

1. Profile one hub that is a million records behind on 10,000 logs, under reads. Make planning pulls cost what changed.
2. Break down the cost that does not follow the rate. Proofs are a suspect: each fresh one has about 5,000 new heads checked, by the hub and again by its reader.
3. Find why `u11` waits while the median unit does not. It may be staying at a hub that has fallen out.

## Wrong guesses

That an eighth less CPU for one hub among stand-ins would carry over. Stand-ins never make a hub pull, and the worst hubs here were pulling.
