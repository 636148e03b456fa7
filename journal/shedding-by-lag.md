# Putting work off by a hub's lag

## The problem

On sixty machines the slowest proofs came from the few hubs whose hosts took up to half of their cores. Such a hub was about a tenth short, and shed nearly nothing.
The index and coding gave way only at 100,000 records behind, and after 3 s only if the hub pulled 40,000 records a second for each core. Coding also gave way in a surge, and a hub with one core spaced its commits by 20 ms.
None of those three rules looked at whether the hub was short.

A trace of the peak showed two things. The lag that hubs already tell each other parts them well: over 50 s it averaged 8 ms or less at 57 hubs, and 32 to 50 at three.
And the dearest thing that can wait is not the index. Commits took 199 ms of each second at those three, because a sync costs about the same however little it covers.

## What was built

`LastingLag` averages that lag over 0.7 s, and replaces the three rules.

| Work | At a hub that lags | Its bound |
|---|---|---|
| Commits | 10 ms apart, and the lag more | 40 ms. At 50, the wait for a commit would count as the disk's lag, and feed itself |
| The prover | Rests for a quarter of the lag after each turn | 250 ms |
| The index and tables | Past 30 ms, they work only for a query that waits | 100,000 records, which is well within a query's wait. There is none while the hub itself lacks more than that. A rebuild is not put off otherwise |
| Coding and scrubbing | Past 30 ms, they stop | |

Nothing is put off in the last 10 s of each minute of lag. The lag counts only while the hub stores 200 records a second: as first built, a quiet hub with a slow or full disk would have put off its scrubbing for nothing.
We found that by reading. The runs below are from before that bound, and all stored far more.

## What it gains

**By itself, one cold hub on one core:** `muster scenario one-hub peak.json --cores 1 --ramp 20 --seconds 36`, with a new seed. The builds took turns three times, on 32 cores that ran only four such hubs and the catch-up below.

| | Before (31bb5b5d) | After |
|---|---|---|
| At 20,000 a second: fresh reads, p50/p99 ms | 7,999/9,361; 5,412/7,334; 1,007/1,674 | 679/1,284; 1,081/1,422; 1,256/2,001 |
| Its queries, p99 ms | 314; 108; 116 | 318; 512; 354 |
| Its commits, µs a record | 4.1; 3.3; 3.4 | 1.8; 1.8; 1.8 |
| Its prover | 3.5; 3.4; 1.8 | 1.4; 1.6; 1.8 |
| At 16,000: fresh reads | 2,976/5,515; 1,475/2,624; 853/1,657 | 600/969; 470/703; 716/1,627 |
| Runs in which it went over to pulling and stopped signing, of twelve with the compilers' trials below | 8 | 0 |

So the hub now keeps up from a cold start, where it mostly did not. **Its slowest queries pay for that,** since they wait for the index that was put off. Their median stayed under 22 ms.
An empty hub on three cores fetched two million records in 7.6, 8.6 and 8.6 s before, and 8.3, 8.5 and 8.3 after. It lagged by 44 ms or more in all but one of those seconds, so its index still waited for the end.

**By itself, twenty hubs:** `one-machine-peak.json` with a new seed, cut to 36 s, on 32 cores that ran nothing else. The builds took turns. The host still took cores, and each run's wait for them is given.

| | Before (31bb5b5d) | After |
|---|---|---|
| Report-to-proof, p50/p99 ms | 401/2,524; 338/785; 325/1,041 | 389/1,146; 361/never; 299/637 |
| Seconds that cores waited for the host | 769; 217; 14 | 229; 378; 34 |
| A hub's mean lag at the peak, ms | 22; 20; 20 | 17; 180; 11 |
| Its commits, ms of CPU a second | 56; 45; 44 | 49; 43; 48 |

**That shows no gain beyond the noise,** though the quietest pair favours it. Hubs on one core already spaced their commits by 20 ms, and seldom passed 30 ms of lag.
In the run that says "never", saves all but stopped at second 30 while the hubs used half of their cores. They had written about 12 GB by then, which is where [such a host's disk slows down](index-after-a-catch-up.md#why-writes-fall-after-12-gb). That is a guess: the run's files were not kept.

**On sixty machines,** seconds 40 to 90 of the peak, one run each. The later build has other changes too, and the hosts differed. Figures are ms of CPU a second.

| | Hubs | Commits | Scrubbing | The prover | The index, its writer and compaction | Sampling | Compilers |
|---|---|---|---|---|---|---|---|
| Lag under 10 ms, before | 57 | 133 | 11 | 34 | 99 | 56 | 63 |
| After | 57 | 107 | 9 | 31 | 85 | 52 | 58 |
| Lag over 30 ms, before | 3 | 199 | 17 | 52 | 145 | 75 | 99 |
| After | 1 | 119 | 5 | 50 | 130 | 60 | 103 |

The hub that lost 48% of its cores kept up, with at most 2,400 records lacking in the seconds that we sampled. One that lost 36% did not: it fell up to 57,000 behind, and came back each time. **So there the target is missed.**

## What stands in the way

- **Reads drive the index.** A fresh proof becomes the one that ordinary reads share, since no read may go back. So with one fresh read a second, the next query waits for the index, which is never put off for longer than that.
  To shed its 0.13 of a core, those queries would have to be provisional.
- **Sampling's cost is other hubs' samples,** and not coding: 166 of its 201 samples in a profile answered them, mostly by reading a stripe that has no column yet. A hub that put those off would make sound data `at_risk` whenever most hubs lag.
- **Compilers** take 0.15 to 0.29 of a core in the first 20 s of load, and 0.06 after a minute. In one hub's log, only 103 of 984 optimizing compilations after second 20 were repeats. The rest are methods that the rehearsal's 8 s did not make hot.
- **Twenty cold hubs on one core each miss 150/500 ms, and not for being cold.** In the quietest run, the first six seconds had 203/333 and the peak 300 to 340 at the median. A hub then took 897 ms a second: the loop 270, packets 161, the index 87, compilers 86, head checks 83 and commits 48.

## Not kept

| Option | Why not |
|---|---|
| Share an ordinary proof for ten times the lag | Those proofs take a hundredth of a core already, and a provisional one would outlast its cause |
| Answer a fresh read `provisional` at once when far behind | It might have been complete within its wait |
| The idle scheduling class for all that can wait | A thread that never runs holds the store's locks, and delays every pause of the collector |
| The optimizing compiler at nice 15, not 6 | Raced on the one core above. Compilers took 2.1 to 3.8 µs a record for 4.8 to 5.9, but the loop and packets 2.5 to 2.8 more. Fresh reads took 666 to 909 ms at the median |
| Thresholds four times as high for that compiler | Raced too. Compilers took 2.9 to 4.8 µs, and fresh reads 888 to 1,340 ms |

## Wrong guesses

- That the index was the thing to put off. It is a fixed amount of work that readers wait for, and commits are work that shrinks when it waits.
- That a cold hub's compilers mostly repeat themselves after wrong speculations.
