# What the fixes after 0.4.0 cost at the peak

CPU for each record did not change by more than the runs differ. Allocation rose, from 7.7 to 9.2 kB a record before the fixes to 10.1 to 10.3 kB after them.
The runs do not settle latency, since five of the six said `TOO LOADED`, but the tail may have grown.

## Method

Release 0.4.0 (`bce50d03`) and build `66feae7f6` took turns, three times each, with no warm-up. Fixes made after that build were not measured.
The virtual machine had 32 AMD EPYC cores (family 25) and 128 GiB of memory. It ran nothing else, but its host was shared.

```sh
./muster --version   # builds, once in each checkout
rm -rf out/peak
./muster scenario run scenarios/peak.json --out out/peak --slow 4.1 --until 35
```

This is [the benchmark for changes to speed](../docs/performance.md#sixty-hubs-on-one-machine). Each build made its load with its own code.

## Every run

The runs are in the order in which they ran. Each made 504,255 records, saved 496,639, set 7,616 aside and lost none, and reported 100% of reads `complete`.
Pairs are p50 / p99 in milliseconds. CPU and allocation are a hub's, for each record.

From second 20:

| Run | Build | Verdict | Report-to-proof | Acknowledgment | CPU | Allocation |
|---|---|---|---|---|---|---|
| 1 | `bce50d03` | Pass, too loaded | 1,579 / 6,606 | 1,475 / 6,117 | 92.9 µs | 9.18 kB |
| 2 | `66feae7f6` | Pass | 233 / 928 | 225 / 656 | 81.4 µs | 10.2 kB |
| 3 | `bce50d03` | Pass, too loaded | 2,459 / 17,147 | 2,360 / 17,012 | 77.1 µs | 7.71 kB |
| 4 | `66feae7f6` | Pass, too loaded | 330 / 2,085 | 312 / 2,115 | 83.7 µs | 10.3 kB |
| 5 | `bce50d03` | Pass, too loaded | 210 / 433 | 206 / 419 | 81.6 µs | 8.59 kB |
| 6 | `66feae7f6` | Pass, too loaded | 222 / 697 | 220 / 682 | 78.9 µs | 10.1 kB |

Over the whole run, with all hubs starting cold:

| Run | Build | Report-to-proof | Acknowledgment | CPU | The largest hub's memory | Wire bytes a payload byte |
|---|---|---|---|---|---|---|
| 1 | `bce50d03` | 1,263 / 6,129 | 1,305 / 6,258 | 130 µs | 881 MB | 1.40 |
| 2 | `66feae7f6` | 271 / 856 | 237 / 728 | 120 µs | 875 MB | 1.35 |
| 3 | `bce50d03` | 1,050 / 15,495 | 1,409 / 16,347 | 118 µs | 910 MB | 1.32 |
| 4 | `66feae7f6` | 319 / 1,811 | 293 / 2,000 | 122 µs | 899 MB | 1.36 |
| 5 | `bce50d03` | 228 / 512 | 211 / 446 | 120 µs | 850 MB | 1.35 |
| 6 | `66feae7f6` | 261 / 727 | 233 / 744 | 118 µs | 852 MB | 1.35 |

The machine:

| Run | Build | Wall time | Hubs' cores busy | Taken by the host | Why it said `TOO LOADED` |
|---|---|---|---|---|---|
| 1 | `bce50d03` | 232 s | 97% | 3% | The host; 1,336 dropped datagrams; the slowest 1% of records made 48 ms late |
| 2 | `66feae7f6` | 202 s | 84% | 1% | It did not |
| 3 | `bce50d03` | 263 s | 75% | 23% | The host; 540 dropped datagrams; the slowest 1% made 43 ms late |
| 4 | `66feae7f6` | 203 s | 87% | 1% | 20,462 dropped datagrams; the slowest 1% made 26 ms late |
| 5 | `bce50d03` | 199 s | 85% | 0% | 1,449 dropped datagrams |
| 6 | `66feae7f6` | 198 s | 82% | 0% | 14,046 dropped datagrams |

## What the runs show

- The benchmark's rule is to discard a run that says `TOO LOADED`. That leaves none of 0.4.0, so these runs cannot rank the builds by latency.
  The host took cores in runs 1 and 3, and their long waits are no evidence that the fixes made anything faster.
- The median CPU for a record was 81.6 µs before and 81.4 µs after. The median allocation rose by 19%, and every run after was above every run before.
- Runs 5 and 6 are the closest to a fair pair, since the host took nothing from either. With the fixes, report-to-proof was 12 ms longer at p50 and 264 ms longer at p99.
  Run 5, of 0.4.0, had lower latencies than all three runs with the fixes.
- The kernel dropped about ten times as many datagrams, or more, in runs 4 and 6 as in any run of 0.4.0. Run 2 had no such warning. We have not traced the drops,
  so the build may be their cause, and not the machine.
