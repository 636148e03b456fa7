# Timers at a hub that lags

## The problem

In [`crowd.json` on sixty machines](where-the-time-goes.md#after-the-changes), the hubs with the most units fell behind and stayed there. The machines were 10% idle, so the protocol's thread got
only 0.4 to 0.6 of a core. These are its samples in profiles of three hubs at 2c1e6b0a, of which `h0` and `h6` were behind.

| Of 5,861 samples | | Why it grows with the lag |
|---|---|---|
| Chores, every 25 ms | 24% | Each round walks every unit's session, every unlisted log and every peer's listing. More of each wait at a hub that is behind |
| Inventories, for 59 fresh reads a second at other hubs | 18% | Each one hashed every unlisted log again. A hub that reads its receipts late has all its 900 units unlisted |
| Second looks at bundles, and planning checks | 8% | An aimed round walks every awaited log each 5 ms, and a late read awaits thousands |
| Taking records, receipts and inventories, and all else | 49% | |

So half of the thread went to work that comes by the clock, and that work ran after any event once it was due. A thread that loses a fifth of its core takes it all from the records.
Chores were already spaced by lag, but by the median hub's, which says nothing of the one that is in trouble.

## The instrument

[Stand-ins](one-hub-among-stand-ins.md) never asked for an inventory, so the real hub made 5 a second where one of sixty makes about 45. They now ask at the file's rate of fresh reads.
On four cores their own process could not keep time, as [before](checks-in-a-crowd.md#wrong-guesses). With the library of [slow motion](slow-motion.md) preloaded by hand at 1.9, it can, and the hub's one core does the work of 1.9.
That is what a hub got on the sixty machines. The command was `muster scenario one-hub crowd.json --hub 0 --rate 20000 --ramp 12 --cores 1`, on a machine whose other cores were busy.

## What changed

1. An unlisted log keeps its prefix until it changes, so an inventory hashes only what is new. Holdings keep the units' ids in one array, since each look-up had been a miss of the cache.
2. Chores are at least the hub's own lag apart, and answers to requests for an inventory half of it. The lag counts for 250 ms at most. Aimed rounds are 1 ms apart for each 128 awaited logs.

Each cell has its runs in order. The first row was profiled, and lasted 40 s for the others' 36. The last two took turns in one build, and were not timed with one of the three spacings alone.

| | The protocol's thread, µs a record | All threads | Thousands stored a second | Fresh reads, p50/p99 ms | To a receipt, p99 |
|---|---|---|---|---|---|
| Before, with rounds of checks up to 1.5 s apart | 32.7 | 114 | 16.2 | 1,691/4,547 | 1,797 |
| The first change, with rounds as [they are now](checks-in-a-crowd.md#the-longer-rounds-are-taken-out) | 29.8, 23.7 | 111, 93 | 16.9, 18.1 | 2,771/5,604, 414/1,095 | 3,297, 774 |
| **Both** | 22.6, 22.5 | 93, 92 | 18.8, 18.8 | 502/772, 412/875 | 521, 715 |

The hub is at its edge there. Without the second change it went over the edge in one run of two, and did not come back. With it, timers fell from 2,518 samples of the thread to 1,081.
A hub that keeps up gains next to nothing, which is the intent.

An [earlier try](cpu-in-a-crowd.md#why-saving-fell-as-the-queue-grew) at the second change failed a test of a flow control that has since been replaced. Another, [a rest after chores that overran](planning-pulls.md), gained nothing,
but that was at a hub with few units, among stand-ins that asked for no inventories.

## On sixty machines

One run of fb326e16, which also has other mends. The hubs with the most units kept up, and acknowledgments at the peak took 781/1,888 ms. Timers were 34% of the thread at four hubs, and chores 12%.
**Both targets are still missed:** a record cost about 97 µs, and report-to-proof was 1,240/21,851 ms. `h16` and `h18`, whose hosts took 15 and 22% of their cores, fell behind.

| Signatures of heads | The protocol's thread | Packets | Answers | Index | Emulator | Prover | Compilers | Collector | Commits | Sampling |
|---|---|---|---|---|---|---|---|---|---|---|
| 21% | 19% | 10% | 9% | 6% | 6% | 6% | 5% | 5% | 4% | 3% |

The readers on the same machine take another 0.55 core, nearly half of it for the same signatures. Below the first, no one method that could be spared has 1% of the whole.

## What is left

- At `h18`, once it was behind, answers took 400 ms of CPU a second in place of 120, the prover up to 290 and the collector up to 380. Its thread was one of about nine that wanted a core, and got 0.2.
  Proofs swell when witnesses lie far apart, and a read that fails works out afresh what the hub lacks. Giving such a hub's reads to other hubs would end that. A lower priority [has lost](what-a-query-waits-for.md) before.
- The spacings have no test of their own, since the simulator charges nothing for chores.

## Wrong guesses

- That the longer rounds of checks made `h0` slow to prove from second 10. They applied only above 3,750 logs with unchecked runs, which that load does not reach. Its lag was then 3 ms. The cause was not found.
- That a run among stand-ins waited a minute at its end for a stuck hub. It waited for samples, which they never answer. But its last proof did fail with `--hub 0`, because their tree of echoes then had one leaf and no path.
