# Sixty hubs on one machine, in slow motion

## The problem

Every figure for `peak.json` needed sixty machines, so ideas were raced seldom, and once. The timed simulator has the
protocol right but hardly feels CPU, which is why shorter timers won there and [lost on machines](pacer-on-a-busy-machine.md#races-inside-one-real-run).
Sixty hubs at peak need about 100 cores with their link emulators. We wanted them on 32.

## The design

| Part | Choice | Why |
|---|---|---|
| Slow clocks | A preloaded C library, compiled at each run | The product stays as it is. Netty, RocksDB and the JVM wait in native code, which no Java clock reaches. `libfaketime` was not tried |
| Units | [Lean ones](lean-units.md) | Whole units were the largest load on the machine |
| Cores | The load has an eighth to itself, and the hubs share the rest | A starved generator would be timed as a slow hub. Hubs set their own priorities, so `nice` would not do |
| Length | `--until 35` | The whole file would store about 300 GB. So the figures are those from second 20, with no kill |
| Link emulator | Ticks of 0.5 ms, in place of a timer for each packet | It bounds the wake-ups. Its own gain was not measured. It adds up to 0.5 ms at each end of a link in every real run, so compare no figure across this change |

The report has a new figure, **stretch**: a hub's CPU time plus its wait for a core, over its CPU time, in the scenario's time.
On the sixty machines threads waited two thirds as long as they ran, which is a stretch of 1.67.

## Choosing the factor

All runs are of 0833b67e's product code, on virtual machines with 32 AMD EPYC cores (family 25). Pairs are p50/p99 in ms, from second 20.
The first four ran until second 32, and the rest until 35. None had a violation.

| Factor | Report-to-proof | Acknowledgment | Hubs' cores busy | Stretch | Note |
|---|---|---|---|---|---|
| 2.5 | 3,547/21,402 | 3,086/19,281 | 98% | 4.28 | |
| 3 | 2,283/never | 1,752/13,098 | 94% | 3.71 | The host took 4% |
| 4, and a spinning process on each core | 901/5,159 | 819/2,018 | 100% | 3.0 | |
| 4, and two | 1,213/3,509 | 1,060/3,582 | 100% | 3.69 | |
| 4.6 | 252/462 | 247/407 | 83% | 0.68 | |
| 4.3 | 253/368 | 246/374 | 85% | 0.67 | |
| 3.9 | Stopped after 215 s, unfinished | | | | The host took about 9% |
| **Sixty machines, whole run** | **293/596** | **274/523** | | **1.67** | |

The spinners were meant to make each thread slow without filling the machine, and so to flatten the curve. They took a fifth of the cores or more, which a
factor of 4 cannot spare. With a factor of 6 they might work, at half as long again for each run.

## The race that had to be lost

The change caps the wait in `Batching.bundleMillis` at 25 ms, before the strain is added. The factor was 4.1. The runs are in order.

| Build | Report-to-proof | Acknowledgment | CPU, µs | Stretch | The host took |
|---|---|---|---|---|---|
| 25 ms | 382/842 | 348/699 | 88.6 | 1.88 | 3%: flagged |
| 0.3 | 253/409 | 248/392 | 84.2 | 0.85 | 0 |
| 25 ms | 316/680 | 292/595 | 89.3 | 1.64 | 0 |
| 0.3 | 298/607 | 283/537 | 86.6 | 1.54 | 5%: flagged |
| 25 ms | 281/664 | 256/552 | 88.6 | 1.39 | 0 |
| 0.3 | 251/395 | 245/386 | 82.0 | 0.66 | 0 |

**Bundles every 25 ms lose,** in each pair, and by 28 ms or more at p50 among the runs with no flag. They cost 5% more CPU.
On machines they took p50 from 316 to 340, for 5% more CPU. There the acknowledgment's p99 did not get worse, and here it does.

## How well it predicts

- **On a quiet host it is too kind:** 252/400 against 293/596, which is 14% low at p50 and a third low at p99.
- **The gap looks like the wait for a core.** The one run of 0.3 with a stretch near the machines' gave 298/607 and 283/537, all within 3% of theirs.
  It got there by accident, when the host took 5%. The machines also had two or three slow ones among them, and a kill.
- **The curve is steep.** Between 85% and 92% busy the stretch doubles. We expect 3.9 to match on a quiet host, but its only run met a noisy one. So 4.1 is frozen, being
  the factor that was measured. It overstates what a few percent of CPU cost, and a build that halves the CPU will hardly wait at all.
- **CPU reads 82 to 87 µs, against 60.** The emulator's thread has 11.5 of that, with the hub's own `sendto`. The compilers have 6.5, since the hubs are 20 to 35 s old. The rest is 64 to 68.
- Wire bytes are 1.31, against 1.28. Allocation is 14 kB, as a profile had found.
- A query's p99 is 8 to 23 ms, against 57. A pause, a sync and a lone thread all look four times too short.

## A comparison that gave no answer

04dee67a, with record version 2, confirmations and the sharing of room, was run against 0.3 by the frozen command, alternately. The host took 9 to 47% of the
cores in all six runs, so each says `TOO LOADED`, and what those changes cost at peak is still unknown.

| Pair | 0.3: p50/p99 ms; CPU a record; the host took | 04dee67a |
|---|---|---|
| 1 | Never; 60 µs; 47% | 16,934/never; 77 µs; 25% |
| 2 | 1,573/never; 75 µs; 26% | 507/2,082; 82 µs; 15% |
| 3 | 313/750; 84 µs; 9% | 347/628; 85 µs; 10% |

Only the end of each report was kept, so the verdicts were lost. Keep its first lines too.

It was repeated with 41d5450c, and no run had a violation. **Those changes made the tail worse,** for 2% more CPU on cores that were 91% busy. The cause was not traced.
The units' gathering rule, which turned a little lag into a long wait, was the suspect, and has been replaced since.

| Pair | 0.3 | 41d5450c |
|---|---|---|
| 1 | 2,573/never; 74 µs; the host took 27%: flagged | 301/822; 87 µs |
| 2 | 276/491; 87 µs | 317/1,405; 88 µs |
| 3 | 281/661; 86 µs | 305/1,335; 88 µs; datagrams dropped: flagged |

## The crowd

`crowd-short.json` gave no report in 400 s at a factor of 8, even with a quicker history checker. Its samples, comparisons and settling can each outlast its load. So `crowd-peak.json` has only the ramp and 7 s at the peak,
with no samples and no faults.

Its first run still read until second 31. The readers kept 64 proofs for 60 hubs, so a proof was dropped while its hub still cited it, and fetching it again dropped another. A model of that gives 3.3 times the
checks in the crowd, and 1.9 times at peak. They now keep six for each hub. **That is a change of the generator, so compare no figure across it.**

309d1ff1 then gave a checked report in 237 s: 60 to start, 150 to play and settle, 21 to audit and 4 to check. That is one run, at a factor of 7 with seven cores for the load.

| From second 8 | |
|---|---|
| Verdict | **`not_saved`:** 248 records of the busiest unit were left after 6 s of settling. Nothing was lost, and every read was `complete` |
| Report-to-proof; acknowledgment; query | 1,649/6,443; 1,290/6,243; 4.7/92 |
| CPU a record, µs | 144: compilers 29, the loop 28, head checks 20, packets 16, the collector 9, the emulator 9, the prover 8, requests 5 |
| Allocation; paused; stretch | 10.3 kB; 4.7%; 1.79 |
| A check of a proof, with heads shared by all hubs' readers, whole run | 9/80 ms |

It was `TOO LOADED`: the hubs' cores were full, and 13,123 dials waited for an open file. Each hub had 2.9 cores, about what a four-core machine's network leaves, but was under 15 s into its load. So the target of 700 ms is not shown.
A factor of 9 should fit, by arithmetic, and was not run.

## Wrong guesses

- That 60 µs a record meant a factor near 2.5. Cold hubs use 1.9 cores each from the first second, at a tenth of the rate. A cluster that falls behind then stays behind.
- That less CPU a record is good news. The collapsed runs read 57 to 66 µs, since batches grow and records wait.

## To repeat it

The commit that added slow motion was written on 0833b67e, and touches only `lab`.

```sh
slow=$(git log --format=%H --grep='^Play scenarios in slow motion, with lean units' main)
git switch --detach 0833b67e && git cherry-pick "$slow"
./muster scenario run scenarios/peak.json --out out/peak --slow 4.1 --until 35
```

Each machine's memory was touched once before its first run.

Pauses and cold starts, which slow motion shrinks, are shown by [one hub at real speed](one-hub-among-stand-ins.md).
