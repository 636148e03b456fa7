# What the fixes after 0.4.0 cost at the peak

As medians of three runs, a hub allocates 17% more for each record with the fixes (10.1 kB against 8.61) and takes slightly less CPU (77.2 µs against 80.2).
Report-to-proof was 206 / 361 ms at p50 / p99 with the fixes and 201 / 361 ms without them.
The runs do not settle latency, since all three with the fixes said `TOO LOADED`, as did one of 0.4.0.

## Method

Release 0.4.0 (`bce50d03`) and build `ded3eb5a2` took turns, three times each, with no warm-up. Changes made after that build were not measured.
The virtual machine had 32 AMD EPYC cores (family 25) and 128 GiB of memory. It ran nothing else, but its host was shared.

```sh
./muster --version   # builds, once in each checkout
rm -rf out/peak
./muster scenario run scenarios/peak.json --out out/peak --slow 4.1 --until 35
```

This is [the benchmark for changes to speed](figures-before-0.5.md#sixty-hubs-on-one-machine). Each build made its load with its own code.

## Every run

The runs are in the order in which they ran. Each made 504,255 records, saved 496,639, set 7,616 aside and lost none, and reported 100% of reads `complete`.
Pairs are p50 / p99 in milliseconds. CPU and allocation are a hub's, for each record.

From second 20:

| Run | Build | Verdict | Report-to-proof | Acknowledgment | Query | CPU | Allocation |
|---|---|---|---|---|---|---|---|
| 1 | `bce50d03` | Pass, too loaded | 656 / 1,725 | 577 / 1,628 | 4.21 / 67.7 | 90.3 µs | 9.11 kB |
| 2 | `ded3eb5a2` | Pass, too loaded | 205 / 361 | 202 / 337 | 2.03 / 13.5 | 77.0 µs | 10.1 kB |
| 3 | `bce50d03` | Pass | 200 / 284 | 198 / 263 | 1.89 / 10.2 | 79.3 µs | 8.50 kB |
| 4 | `ded3eb5a2` | Pass, too loaded | 206 / 415 | 202 / 396 | 1.96 / 12.5 | 77.2 µs | 10.3 kB |
| 5 | `bce50d03` | Pass | 201 / 361 | 199 / 334 | 1.93 / 11.0 | 80.2 µs | 8.61 kB |
| 6 | `ded3eb5a2` | Pass, too loaded | 206 / 342 | 204 / 328 | 2.01 / 12.0 | 77.5 µs | 10.1 kB |

Over the whole run, with all hubs starting cold:

| Run | Build | Report-to-proof | Acknowledgment | CPU | The largest hub's memory | Wire bytes a payload byte |
|---|---|---|---|---|---|---|
| 1 | `bce50d03` | 570 / 1,723 | 576 / 1,638 | 128 µs | 868 MB | 1.35 |
| 2 | `ded3eb5a2` | 207 / 408 | 202 / 338 | 113 µs | 863 MB | 1.35 |
| 3 | `bce50d03` | 209 / 444 | 200 / 334 | 117 µs | 842 MB | 1.35 |
| 4 | `ded3eb5a2` | 214 / 546 | 205 / 488 | 115 µs | 862 MB | 1.35 |
| 5 | `bce50d03` | 205 / 400 | 200 / 348 | 118 µs | 853 MB | 1.35 |
| 6 | `ded3eb5a2` | 208 / 449 | 204 / 387 | 114 µs | 863 MB | 1.35 |

The machine, with 28 cores for the hubs and 4 for the load of units and readers:

| Run | Build | Wall time | Hubs' cores busy | Load's cores used | Taken by the host | Why it said `TOO LOADED` |
|---|---|---|---|---|---|---|
| 1 | `bce50d03` | 200 s | 94% | 3.06 | 1% | The slowest 1% of records were made 46 ms late |
| 2 | `ded3eb5a2` | 197 s | 79% | 3.40 | 0% | The load's cores were nearly full |
| 3 | `bce50d03` | 196 s | 82% | 3.33 | 0% | It did not |
| 4 | `ded3eb5a2` | 198 s | 80% | 3.35 | 0% | The load's cores were nearly full; 1,932 dropped datagrams |
| 5 | `bce50d03` | 195 s | 83% | 3.26 | 0% | It did not |
| 6 | `ded3eb5a2` | 197 s | 80% | 3.38 | 0% | The load's cores were nearly full |

## What the runs show

- Every run with the fixes allocated more than every run of 0.4.0, and took less CPU in the hubs. The medians of CPU differ by 4%, which is less than the runs of 0.4.0 differ.
- The benchmark's rule is to discard a run that says `TOO LOADED`. That leaves none with the fixes, so these runs cannot rank the builds by latency.
  The long waits of run 1 are no evidence that the fixes made anything faster.
- Against runs 3 and 5, which had no warning, report-to-proof from second 20 was 4 to 6 ms longer at p50 with the fixes. Its p99 was 342 to 415 ms against 284 and 361.
  The p99 of a query was 12.0 to 13.5 ms against 10.2 and 11.0.
- Units and readers used more of their cores in every run with the fixes: 3.35 to 3.40 against 3.06 to 3.33. So the build may be the cause of that warning, and not the machine.
- Only run 4, with the fixes, warned of dropped datagrams. We have not traced the drops.

## The earlier runs

Build `66feae7f6`, which has only the earlier fixes, was measured in the same way. All six runs passed, and five said `TOO LOADED`. The figures are from second 20.

| Run | Build | Report-to-proof | Acknowledgment | CPU | Allocation | Why it said `TOO LOADED` |
|---|---|---|---|---|---|---|
| 1 | `bce50d03` | 1,579 / 6,606 | 1,475 / 6,117 | 92.9 µs | 9.18 kB | The host took 3%; 1,336 dropped datagrams; late records |
| 2 | `66feae7f6` | 233 / 928 | 225 / 656 | 81.4 µs | 10.2 kB | It did not |
| 3 | `bce50d03` | 2,459 / 17,147 | 2,360 / 17,012 | 77.1 µs | 7.71 kB | The host took 23%; 540 dropped datagrams; late records |
| 4 | `66feae7f6` | 330 / 2,085 | 312 / 2,115 | 83.7 µs | 10.3 kB | 20,462 dropped datagrams; late records |
| 5 | `bce50d03` | 210 / 433 | 206 / 419 | 81.6 µs | 8.59 kB | 1,449 dropped datagrams |
| 6 | `66feae7f6` | 222 / 697 | 220 / 682 | 78.9 µs | 10.1 kB | 14,046 dropped datagrams |

They showed the same median CPU and 19% more allocation, and suggested a longer tail and more dropped datagrams.
Tails that long and drops that many did not recur with `ded3eb5a2`. The two builds did not take turns with each other, so we cannot say whether the code or the machine made the difference.
