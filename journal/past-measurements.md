# Past measurements

[Performance](../docs/performance.md) has one current figure for each goal. These are the runs that came before, each with its commit,
its command and its machine. "Target" is the goal that held when the run was made, and names of classes are those of that commit.

## Separate machines

```sh
muster scenario run FILE --out out --hosts hosts --index I --start-at TIME
```

Sixty hubs ran on a four-core AMD EPYC virtual machine each, and the units on six of eight cores, with 1,500-byte packets. The virtual
network took about one core of each hub's machine at peak. Most machines lost 3 to 12% of their time to other tenants; two that lost 29 and 46%
were replaced beforehand. Hubs started cold. Each figure is from a single run, at `512ee7a` unless it says otherwise, and no run had a
violation. Wire bytes include IP and UDP headers.

**Peak.** The whole of `peak.json`: 20,000 records a second, 80 ms, 1% loss, and the busiest hub killed for 30 s. Delay, loss and the hubs' caps
were real (`--outside links`); units had no cap. **On these equal links 0.2 is slower than 0.1,** which gave 343 / 696 ms for the first 60 s on the same machines.

| | Measured | Target |
|---|---|---|
| Records saved | 5.7 million: all but those of the 50 silent units | |
| Report-to-proof, p50 / p99 | 379 / 971 ms | 220 / 330, missed |
| Its p99 at the worst hub, and in the worst 10 s | 1,541 and 2,007 ms | |
| Acknowledgment, p50 / p99 | 313 / 903 ms | 210 / 320, missed |
| Reads that are `complete` | 100% | |
| Set aside | 1.5% of records and 1.0% of reads; the killed hub took 123 s to catch up | |
| Wire bytes for each payload byte | 1.31 | 1.33 |
| Hub CPU for each record | 81 µs | 38, missed |
| Most resident memory | 910 MB | 1 GB |
| One-key query (the signed answer, without JSON), p50 / p99 | 11 / 72 ms | 15 at p99, missed |
| Proof size, p50 | 356 kB | 325, missed |
| Proof check, on the same busy machines, p50 / p99 | 76 / 206 ms | |

The busiest unit has over a third of the slowest acknowledgments. A quarter fall in the 10 s after the kill.

**Damaged and unequal links,** which the lab emulated.

| | Report-to-proof, p50 / p99 | `complete` | Wire bytes | Target |
|---|---|---|---|---|
| `blackout.json`: 30% down, with liars | 269 / 1,081 ms | 100% | 1.79 | p99 1 s, missed |
| `thin-links.json`: 300 ms, 5% loss, 5 Mbit/s up, at `1636230` | 1.1 / 4.0 s | 100% | 2.28 | 0.9 / 2 s, missed |
| A draw that needs 41% of its uplinks, with four withholders, at `1636230` | 349 ms / 3.2 s | 100% | 1.40 | 400 ms / 1.5 s, missed; 99.9%; 1.5 |
| A draw that needs 53% of its uplinks, which `tc` shaped | 3.6 s / never | 98.8% | 1.71 | The same, missed |

In the last, the wide hubs had to send 300 Mbit/s or more, and their machines could not. Saves fell as low as 8,000 a second, and caught up after the peak.
**A hub that relays that much needs more than four such cores.**

## Drawn networks, simulated

```sh
muster sim sweep 5001..5300 --hubs 20 --rate 4000 --seconds 90 --jobs 8 --out out/sweep
```

These are 300 [draws](../docs/simulator.md) at `512ee7a`, none of them used in tuning. None had a violation. Real machines give longer tails than the simulator.

| | Median draw | Worst draw | Target |
|---|---|---|---|
| Report-to-proof, p50 | 197 ms | 283 ms | 400 |
| Report-to-proof, p99 | 597 ms | 2,681 ms | 1,500; 13 draws miss it |
| Reads that are `complete` | 100% | 100% | 99.9% |
| Wire bytes for each payload byte | 1.49 | 1.68 | 1.6; 4 draws miss it |

Two harder kinds of draw miss by far. At twice the rate that the links carry, only 83 to 90% of reads are `complete`, since the hubs with the thinnest
downlinks fall behind. With a narrow link between two regions, one draw of two has a p50 of 9 s.

## One machine

```sh
./muster scenario run scenarios/one-machine-peak.json --out out/peak
```

Twenty hubs on one core each start cold, and take 900 units from 2,000 to 20,000 records a second in
15 s, for 60 s in all. The generator has the other 12 cores. Syncs are real, and all share one disk.
The machine is a 32-core AMD EPYC virtual machine with 125 GiB and JDK 25, running nothing else.

**On these one-core hubs, 0.2 is slower than 0.1.** Units now gather sooner than they did in these runs: one later run, on a busy machine, had 99.95% of its reads `complete`, and 694 / 3,044 ms.
Each figure is the median of three runs, with the range. The two commits ran in turn on the same machine, each with its own
generator and with no warm-up run. Each run's data was deleted before the next. The target for report-to-proof is this
scenario's own. Those in brackets are for `peak.json`, whose hubs have four cores and long links.

| | 0.1, `5585499` | 0.2, `3774a31` | Target |
|---|---|---|---|
| Verdict | Passes 3 of 3 | Passes 3 of 3 | |
| Records saved, of 1,065,283 | All | All | |
| Report-to-proof, p50 | 354 ms (346 to 497) | 574 ms (528 to 603) | |
| Report-to-proof, p99 | 1,765 ms (1,078 to 1,955) | 4,245 ms (2,450 to 11,133) | 200 in every run, missed |
| Acknowledgment, p50 | 344 ms (334 to 472) | 533 ms (497 to 545) | [210], missed |
| Acknowledgment, p99 | 1,745 ms (1,179 to 1,981) | 4,171 ms (2,281 to 9,400) | [320], missed |
| Reads that are `complete` | 100% | 85% (82 to 87) | |
| Reads that failed, of 12,516 | 0 | 15 (8 to 21) | |
| Hub CPU for each record, with warm-up | 51.3 µs (50.9 to 51.4) | 54.3 µs (54.2 to 54.5) | [38], missed |
| Most resident memory | 776 MB (728 to 784) | 820 MB (816 to 834) | [1 GB] |
| Wire bytes for each payload byte | 1.14 (1.13 to 1.14) | 1.24 (1.23 to 1.24) | [1.33] |
| One-key query, p99 | 49 ms (47 to 114) | 5,291 ms (5,217 to 5,298) | [15], missed |
| Proof size, p50 | 179 kB (174 to 179) | 176 kB (175 to 176) | [325] |

The reports of `3774a31` show hubs that are short of CPU. No profile was taken.

- **The cores are full.** At 20,000 records a second, a core has 50 µs for each. After the first 15 s, 0.2 uses 48 to 49, and 0.1 uses 45 to 46.
  The busiest hub's `lag_ms` reaches 532 to 701, and the hub furthest behind lacks 12,000 to 68,000 records.
- **The tail is the wait to be accepted.** That stage's p99 is 3.7 s (1.8 to 9.3), against 1.1 s (0.6 to 1.5) in 0.1. It falls
  on the heaviest units: the lightest tenth has an acknowledgment p99 of 1.9 to 2.4 s.
- **Queries probably wait for the index.** Their p99 is just over the 5 s that a hub waits for its index before it answers `provisional`,
  and indexing runs at the lowest priority. The index's backlog was not recorded.

The host had other tenants, and the tail follows the speed of the machine. The cores waited 91, 75 and 48 s in all for the host
in the runs of 0.2, and 99, 8 and 10 s in those of 0.1. That may widen the gap, but does not explain it: the run of 0.1
that waited longest still had a lower p99 than any run of 0.2, and every read `complete`.

A hub that finds itself on a single core adds the flags of `one-core.options`, which trade some speed
later for a quick warm-up.

## Compression

The loads above do not compress. These are 671 rows of public relief data as JSON, 239 bytes on average, put in
bundles with their heads and passed to `Compression`. Times are the best of 50 passes on one AMD EPYC core.

| Records in a frame | Smaller by | To compress, and to expand, µs a record |
|---|---|---|
| 1 | Nothing | 7.2, 0.1 |
| 4, with a head each | 1.5 times | 2.8, 0.9 |
| 30, with 15 heads | 2.5 times | 0.9, 0.3 |
| 300 of one log, as in a catch-up | 5.6 times | 0.4, 0.2 |

## Beside other systems

[bench/README.md](../bench/README.md) has the method, each system's settings, and how their guarantees
differ. Only Muster proves completeness, and only its writers sync each record before sending it.

### One machine, 15 replicas

```sh
bench/run hold --rates 20000
bench/run hold
```

The machine is a 32-core AMD EPYC virtual machine with one disk that writes 2.1 GB/s. Other tenants took
up to 8% of the cores' time. Every figure is a single run unless it says otherwise, at a rate given with `--rates`.
Muster is judged on report-to-proof, and the peers on their acknowledgment. Muster ran on other machines of that kind,
whose memory had been touched first: at `3c79a21` for 40,000 and 50,000 a second, where the scenario of `hold` was
given directly to `muster scenario run`, and at `9cd14b1` for its other rates on disk.

| | p50 / p99 at 20,000/s | CPU for each record and server | Highest rate held | Its p99 | Next rate tried, and its p99 |
|---|---|---|---|---|---|
| Muster | 277 / 503 ms | 50 µs; 21 at 50,000/s | 50,000/s, in two runs of three | 1.0, 1.2 and 6.1 s | 60,000: 7.3 s; 70,000: 10.3 to 11.2 s in three runs |
| Muster, data in memory, just before `d409f25` | | 15 µs at 100,000/s | 100,000/s, the most tried | 1.6 s | |
| BookKeeper | 26 / 32 ms | 36 µs | 70,000/s | 0.2 s | 80,000: 5.8 s |
| Kafka, with syncs | 64 / 208 ms | 40 µs | 120,000/s, in one run of two | 1.2 and 7.6 s | 180,000, in a shorter run: 11 s |
| Hypercore, no syncs | 430 / 798 ms | 60 µs | 30,000/s | 1.4 s | 40,000: 2.8 s |

Muster held 40,000 in two runs of three as well, with a p99 of 0.65, 0.76 and 2.1 s; 30,000 was not tried. Its p50 was
283 ms (260 to 301) at 40,000, and 439 ms (370 to 447) at 50,000. All six runs saved every record, with no violation.

Kafka held 100,000 with a p99 of 0.2 s. BookKeeper and Kafka linger for
20 ms at 20,000 a second and 200 ms above that, and Hypercore for 700 ms. With a write cache of 512 MB and
a checkpoint every 10 s, BookKeeper missed 60,000.

**The target, BookKeeper's rate, is missed on disk:** Muster reaches 0.7 of it, and not in every run. The runs that
missed 40,000 and 50,000 fell behind only in their last 4 and 7 s, as the disk's writes fell from 0.62 to
0.52 GB/s and from 0.75 to 0.45.

At 70,000 a second Muster writes 1 GB/s, and takes 20 to 24 of
the cores, 7 of them for the 900 units. In four of five runs at 60,000 to 80,000 the disk fell to about 0.45 GB/s after 12 to 17 GB. Until
then, two runs at 70,000 had a p99 of about 1 s or less in each second sampled. The third was behind from the start,
with other tenants on the cores. The peers were not run again on that disk. Past its limit Muster saves what the disk
takes, and the rest waits in the units' outboxes.

The fall is the disk's own. With no Muster, 15 threads that each append 1 MiB and sync it fell from as much as 3 GB/s to about 0.5
after 12 to 14 GB, in six runs of six, with `O_DIRECT` or without.

### Catch-up with no link cap

```sh
bench/run catch-up --blocks 4096 --processes 4
```

One empty replica on four cores fetches 4 million records, on a 32-core AMD EPYC virtual machine that ran
nothing else. Three runs of each, in turn, with Muster at `d28f4f2`. The cause of its slow first run is not known.

| | Times, s | Records a second, median |
|---|---|---|
| Muster | 14.3, 7.9, 7.3 | 509,000 |
| Hypercore, four processes, 4,096 records a block | 7.1, 7.1, 8.0 | 565,000 |

That is Hypercore's best layout. In single runs on another day it reached 597,000 with its default blocks in
flight, 525,000 with 512 records a block, 333,000 with 64, and 300,000 as one process with 512.

**The target, twice Hypercore's best layout, is missed:** Muster reaches 0.9 of it, with all four cores busy.
Muster hashes each record and syncs. Hypercore hashes each block and does not sync, and a live writer would
not fill such blocks: at peak the median writer takes 6 s to make 64 records.

Muster's time ends at its first fresh `complete` proof. **The query index is built after that.** Building it anew
for 4 million records of 700 bytes takes four cores 7.9 s (7.8 to 8.2 in three runs at `893af94`, on the same kind of machine:
`data/index` deleted, the records in the page cache, from serving until `unindexed_records` is 0). Until then queries wait for it, or are answered `provisional`.

### The lossy links of `peak.json`

```sh
bench/run spread SYSTEM --hosts hosts --index I --start-at TIME --quorum 21 --step-s 15 \
  --rates RATES --lanes LANES --out times-I.json
```

Sixty servers and seven writers' machines had four cores each, with the delay, loss and servers' caps of
`peak.json`, BBR and 1,500-byte packets. Every server holds every record. BookKeeper had 14 lanes and a
512 MB cache, and Kafka 21 lanes; both had 10 to 12 s of warm-up. The figures are from one run each, and
add up six of the seven writers' machines. Every acknowledged record read back, on all seven.

| Records a second | BookKeeper's ack, p50 / p99 | Kafka's ack, p50 / p99 |
|---|---|---|
| 1,000 | 82 / 87 ms | |
| 2,500 | 84 / 93 ms | 1.0 / 2.1 s |
| 5,000 | 89 / 112 ms | 1.2 / 2.9 s |
| 10,000 | 221 / 1,873 ms | 1.4 / 8.0 s |
| 15,000 | | 1.7 / 24 s |
| 20,000 | 6.3 s / never | 2.6 s / never |

BookKeeper is the stronger. It holds 10,000 a second, barely, for 15 s; no rate between that and 20,000
was tried. Muster holds twice that, which is the target. At 5,000 and below BookKeeper is the quicker: it needs
one round trip, and Muster two.

The set-up bears on both. BookKeeper's writers send 60 copies, and what stopped them was their seven
machines, at 400 to 650 Mbit/s each; with more machines it would hold more. But they had no cap. On the
20 Mbit/s uplinks of `peak.json`, arithmetic says that its busiest writer would stop it near 900 a second.
Kafka waits for every in-sync replica, not for 21.

## Reads beside writes

```sh
./muster scenario run scenarios/busy-reads.json --out out/reads --crashes 1 --liars 0
jq 'del(.reads)' scenarios/busy-reads.json > no-reads.json    # the same run without them
```

Four hubs with four cores each take 20,000 records a second from 900 units. One of them also serves 2,000
one-key queries (Zipf keys, signed answers without their JSON rendering) and 20 fresh proofs a second. The
machine is a 32-core AMD EPYC virtual machine. Figures are from `steady` in the report, which leaves out the
first 15 s: the median of three runs, with the range. No run had a violation.

| Acknowledgment p99 | No reads | With reads | Target |
|---|---|---|---|
| One shared disk, nothing else running, at `51183ac` | 122 ms (106 to 206) | 157 ms (131 to 164) | Up 10% at most: missed, though inside the range without reads |
| Data in memory (`--data /dev/shm/d`), 40 s runs, other work on the machine, at `2abbda6` | 35 ms (31 to 41) | 33 ms (31 to 42) | Met |

| With reads | One shared disk | In memory |
|---|---|---|
| Report-to-proof, p99 | 172 ms (132 to 174) | 51 ms (38 to 54) |
| Query p50, over the whole run | 3.3 ms (2.1 to 3.8) | 0.8 ms (0.7 to 1.0) |
| Query p99 in single seconds, the worst | 52 to 75 ms | 33 to 56 ms |
| Reads that failed; over 1% of a second's only in the cold hub's first 3 s | 305 to 1,345 of 121,070 | 0 to 189 of 80,582 |

A fourth run in memory, at a load average over 250, gave an acknowledgment p99 of 740 ms and is left out.
Offered 12,000 queries a second in memory (one run), the hub served 7,300, refused 2,700 a second with 503,
and saved every record, at a p99 of 319 ms. The generator dropped nearly all the rest, and 1,676 timed out.

## A unit's link

Three hubs 80 ms apart, and units 50 ms from them with 1% loss each way, over the kernel's own TCP and UDP
in network namespaces. Each row is one run of 35 s on a shared 32-core AMD EPYC machine, with data in memory.
The harness is `lab/wan` at `a090404`. The target for acknowledgment is 450 ms at p99, and then 250.

| Units | Link | Acknowledgment, p50 / p99 |
|---|---|---|
| 100, at 10 records a second each | Datagrams (the default) | 163 / 203 ms |
| | TCP with BBR, as where UDP is blocked | 162 / 256 ms |
| 3, at 1,300 a second each | Datagrams | 169 / 222 ms |
| | TCP with BBR | 206 / 442 ms; p99 487 to 1,576 in three noisier runs |
| | TCP with Reno | Carries a third of the load |

## The worst seconds

```sh
./muster scenario run scenarios/hub-dies.json --out out/dies --crashes 2 --liars 0
```

Six hubs with three cores each, the emulated links of `peak.json`, and 8,000 records a second, on the same
shared machine with data in memory. Acknowledgment is usually 200 ms at p50 and 280 at p99. Each figure is from one
run, and none had a violation.

| Scenario | Result | Worse runs |
|---|---|---|
| `hub-dies`: the busiest hub is killed | Slowest acknowledgment 839 ms; back to normal in 2 s | 920 and 1,516 ms |
| `hub-pauses`: it freezes for 4 s | Slowest acknowledgment 1,209 ms | 1,567 ms |
| `slow-hub`: a hub is frozen 60% of the time | Worst second's p99 847 ms; then its units have moved | |
| `slow-hub`: an uplink falls to 5 Mbit/s | Worst second's p99 2.3 s. The slowest proof takes 2.3 s, and report-to-proof p99 stays near 1 s for 13 s | |
| `longer-path`: round trips go from 80 to 620 ms, with 5% loss, at a lighter load (data on disk, `3f063ad`) | Report-to-proof 1.0 / 2.4 s over the run, and every read `complete` | |
| `backlog`: 100 units return with 185,000 records (in a cut with the return at 15 s) | Saved in 11 s; other units' p99 450 to 490 ms | The whole file at `9cd14b1`, on a crowded machine: 21 s, and others' p99 920 to 1,070 ms |
| `overload`: 20,000 a second for 10 s, over links that carry about 10,000 (data on disk, `3f063ad`) | All saved. The lightest tenth of the units waits 0.8 s at p50 and 24 s at p99, the heaviest 13 and 42 s. At most 845 MB. **Reads suffer:** 61% are `complete`, and report-to-proof is 24 s at p50. Hubs receive 1.77 bytes for each of payload. | The heaviest tenth waited 16 and 49 s |
| `cpu-overload`: 100,000 a second for 15 s on five one-core hubs (`--crashes 3`, data on disk) | At `3f063ad`: all saved, with 1.14 wire bytes a payload byte. The lightest tenth waits 1.5 s at p50 and 3.0 s at p99, the heaviest 14 and 28 s. At most 853 MB. | At `f227839`, one run saved little and ended with records unsaved; the cause is not known |

The runs over links from here to "Where the design ends" had the flow control of 0.1.

## Rejoin

`scenarios/rejoin.json` cut to 320 s: one hub returns 10.4 million records behind, and the lab cuts its
power part-way. Each of the 60 hubs had its own machine, and was pinned to two cores. Missing bytes are
payloads alone, and the time includes both starts and the 3 s without power. One run at `97bfa34`, with no
violation. Some of the other hubs were still indexing their preloaded records for the first 75 s, so 1.4% of all reads were
provisional and nine were refused.

![The catch-up, and the other hubs' latency](rejoin.svg)

| 7.4 GB behind | Measured | Target |
|---|---|---|
| Time, against the link's minimum | 244 s, 1.24 times | 1.25 |
| Wire bytes, against the missing bytes | 1.105 times | 1.15 |
| Other hubs' p99 report-to-proof | 456 ms, against 511 before and 472 after | 1.25 times |

The harder cases had fewer records than their files, and one run each, with no violation. A short catch-up is
further from the minimum, since starting the hub is part of it. Cases on one machine had emulated links and shared
32 busy cores. These runs predate the present pace of donors, and the pushing of records that one hub alone holds.
[The return of 18 hubs at peak](#960-machines-with-30-of-them-down) was measured with both.

| Case | Where | Records behind | Catch-up, times the minimum | Bytes | Others' p99, ms |
|---|---|---|---|---|---|
| `rejoin-many`: 18 at once, one of them losing power | 60 machines, `7b87b4c` | 2.1 million each | 68 s, 1.68, for that one | 1.12 | 2,530; 458 before |
| `rejoin-unsaved`: it has 300,000 unsaved records of its own | 60 machines, `7b87b4c` | 2.1 million | 61 s, 1.51 | 1.12 | 6,082; 540 before |
| `rejoin-peak`: during 20,000 records a second | 8 hubs | 1.0 million | 24.5 s, 1.33 | 1.13 | 1,011; 415 before |
| `rejoin-empty`: an empty disk, 3 withholders, 3 hubs destroyed | 20 hubs | 0.6 million | 16.4 s, 1.42 | 1.11 | 498; 489 after |
| `rejoin-thin-donors`: 4 return | 16 hubs | | 15.8 s | 1.12 | 249 |

When the 18 return, units whose only hubs are among them wait for one to start, and then for their own
backlog. A unit with unsaved records at the returning hub saves nothing more until those have spread.

**What the donors' limit buys.** The emulated link takes connections in turn, so it shows nothing. Here six hubs
had a network namespace each, and four of them one 20 Mbit/s queue (`tc qdisc add dev eth0 root tbf rate 20mbit
burst 6k latency 500ms`), with no delay. The other two returned 100,000 records behind, during 200 a second.
One run each at `d28f4f2`, with `--outside links`, at raised priority on a shared machine.

| | Catch-up | Others' report-to-proof, p50 / p99 |
|---|---|---|
| With the limit | 21.2 s | 78 / 354 ms |
| With the limit taken out of the code | 20.7 s | 247 / 929 ms |

## A large store

One hub process with default flags, as a cluster of one, with 900 units and 40 million possible keys.
[A later section](#measuring-a-large-store) says what the command does. Reads go through the API
while 20,000 records a second arrive, just after the hub's files are dropped from the page cache.
Every answer was checked, and none was wrong. Times are p50/p99 in ms, from at most 500 requests or
2.5 to 3 s of them, so a p99 is little more than the slowest few. 200 GB of disk was not to be had, so
one run keeps the count and the other the payload.

**280 million records of about 23 bytes**, at `b13c662`, on an idle 32-core AMD EPYC virtual machine
with 125 GiB. One run, stopped and taken up again between sizes.

```sh
./muster large-store DIR --bytes 0 --period-ms 2500
```

| Records | 2.8 million | 28 million | 280 million | Target |
|---|---|---|---|---|
| Store and index, GB | 0.36 | 4.0 | 39.6 | |
| Most resident memory, MB | 793 | 874 | 908 (927 on the way) | 1 GB |
| After SIGKILL: serving; a `complete` answer, s | 0.9; 2.5 | 1.2; 2.8 | 1.6; 3.1 | 10 s |
| Filling, with the index: records/s; µs of CPU each | 414,000; 6.9 | 532,000; 6.6 | 474,000; 7.9 | 1.5 times |
| At peak load, µs of CPU a record | 37 | 38 | 42; **93** straight after the fill | 1.5 times; missed after the fill |
| At peak load, until synced | 16/26 | 16/25 | 16/26 | 1.5 times |
| A fresh proof | 13/26 | 12/29 | 12/38 | |
| The hottest sum, 900 parts | 4.8/16 | 4.1/15 | 2.7/16 | 1.5 times |
| The same at half the size | 5.5/16 | 8.7/20 | **10/36** | missed |
| A cold key | 1.1/6.7 | 1.4/7.0 | **3.1/16** | missed |
| The same, asked again | 0.8/5.2 | 0.7/3.9 | 0.9/5.1 | 1.5 times |
| A warm key: 14, 92 and 381 rows | 0.9/6.2 | 1.2/8.4 | **2.0/12** | missed, for 27 times the rows |
| The same at half the size | 1.4/6.7 | 1.8/8.3 | **2.5/18** | missed |
| A page of sums by prefix: 3,600, 18,000 and 47,000 parts | 16/28 | 39/59 | **81/124** | missed, for 13 times the parts |
| A page of 1,000 reports by prefix | 41/152 | 36/272 | 35/**493** | missed at p99 |
| The same prefix at a frontier of 10,000 records | 21/33 | 47/227 | **88/386** | missed |
| A page of the hottest key's history | 8.1/21 | 12/30 | 12/**45** | missed at p99 |
| Scrubbing from the disk, unpaced, MB/s | 838 | 982 | 818 * | |
| Rebuilding the index, s | 9 | 84 | 1,290 * | |

\* On a machine that other work kept at a load average of 25 to 310, at `dbc6a10` and `ec104e8`. A hub
takes writes and gives proofs during a rebuild.

A second run differed by up to 1.7 times at the median. It gave the hottest sum 5.5/17 at the smallest
size and 4.4/13 at the largest, and at half the size 8.3/19 and 13/24. The 42 µs is from that run. The
93 µs was taken while the index was still compacting.

**Up to 100 million of the same records**, at `788203a`, which has a quicker index than the table above. One run, on a
machine of the same kind that other work kept at a load average of 20 to 70, taken up again for the last size.

```sh
./muster large-store DIR --bytes 0 --period-ms 2500 --no-rebuild --records 2800000,28000000,100000000
```

| Records | 2.8 million | 28 million | 100 million | Within 1.5 times |
|---|---|---|---|---|
| Filling, µs of CPU a record | 4.7 | 5.3 | 6.7 | Yes |
| At peak load straight after the fill, µs of CPU a record | 38 | 44 | 53 | Yes |
| The hottest sum | 3.3/13 | 3.6/13 | 2.7/4.4 | Yes |
| The same at half the size | 4.0/15 | 5.9/16 | **11**/22 | No |
| A cold key | 1.2/4.7 | 2.1/10 | **3.0/8.4** | No |
| A warm key: 15, 92 and 206 rows | 1.2/8.4 | 1.4/7.6 | **2.1**/7.5 | No |
| A page of sums by prefix: 3,600, 18,000 and 39,000 parts | 9.7/37 | 24/61 | **44/85** | No, but less for each part |
| A page of 1,000 reports by prefix | 26/195 | 33/373 | **43/531** | No |
| The same prefix at a frontier of 10,000 records | 26/131 | 31/223 | **44/307** | No |
| A page of the hottest key's history | 10/30 | 12/35 | **18**/36 | No |

A cold key reads a block in each of the index's sorted runs, and a report a page in each tier of its log's tree.
Both grow with the logarithm of the store.

**47 million records with 700-byte payloads**, at `b13c662`, on a machine of the same kind that other
work kept at a load average of 24 to 290. One run.

```sh
./muster large-store DIR --records 480000,4800000,47000000 --period-ms 3000
```

| Records | 480,000 | 4.8 million | 47 million | Target |
|---|---|---|---|---|
| Store and index, GB | 0.41 | 4.2 | 40.6 | |
| Disk for each payload byte, written as at peak | 1.27 | 1.29 | 1.29 | 1.4 |
| Most resident memory, MB | 803 | 851 | 905 | 1 GB |
| After SIGKILL: serving; a `complete` answer, s | 1.1; 2.7 | 0.7; 2.2 | 1.6; 3.2 | 10 s |
| Filling, records/s | 70,000 | 120,000 | 122,000 | |
| At peak load, µs of CPU a record | 34 | 42 | 34 | 1.5 times |
| The hottest sum | 2.7/7.3 | 4.0/10 | 2.7/7.3 | 1.5 times |
| The same at half the size | 2.8/7.0 | 5.1/11 | **7.6/14** | missed |
| A cold key | 1.0/7.2 | 2.6/13 | **2.9**/9.7 | missed |
| Rebuilding the index, s | 6 | 32 | 470 | |

The disk figure leaves out [columns](../spec/sampling.md), which add about 5% at 60 hubs. Both machines had
memory for the whole store, so a page that had been read once stayed cached.

## 960 machines, with 30% of them down

```sh
muster scenario run scenarios/many-machines.json --seed 29 --out out --hosts hosts --index I --start-at TIME --outside links,power
```

Peak load from cold, lengthened to 145 s. Each of the 60 hubs had a four-core virtual machine, and each of the 900 units a
one-core one with 20 Mbit/s each way. Delay and loss were real. At 50 s the lab cut 270 units' power. Within about 10 s the
machines of 18 hubs, the busiest among them, were partitioned off, and then those and the 270 units' machines really lost
power. All came back at 120 s.

Their return overloaded the donors' uplinks in that run. Donors now give way sooner, and the second column shows that. It has
the units on nine machines, every power cut made by the lab, and the return at 95 s. One run each.

| | 960 machines, `51f0699` | 69 machines, `97bfa34` |
|---|---|---|
| Violations | None, in 11,006 proofs, 76,626 answers and a full audit of all 60 hubs | None, in 11,466 proofs, 81,614 answers and the same audit |
| Records saved; lost. Those left unsaved were all set aside | 2,252,207; none | 2,400,783; none |
| Reads that are `complete`, at hubs that are up and caught up | 100% | 100% |
| Report-to-proof, p50 / p99 | 340 ms / 13.7 s | 367 ms / 3.3 s |
| Its p99 in the median second (and the worst): at peak before the cut | 478 ms (627) | 500 ms (1,179) |
| At the cut | Over 1 s for 5 s (4.9 s) | (1.2 s) |
| While 30% were down, at 14,000 records a second | 433 ms (660) | 478 ms (1,277) |
| While the 18 caught up under peak load | 11.5 s (20.7); p50 up to 9.9 s | 2.3 s (15.6); p50 up to 633 ms |
| Acknowledgment, p50 / p99 | 282 ms / 3.2 s | 302 ms / 4.6 s |
| Catch-up of 18 hubs at once, part of it after the load had ended | 1.3 million records each in 40 to 45 s | 1.6 million each in 61 to 64 s |
| Proof size, p50 / p99 | 301 / 2,238 kB | 329 / 634 kB |
| Hub CPU for each record; most resident memory; wire bytes | 77 µs; 889 MB; 1.31 | 78 µs; 886 MB; 1.28 |
| Set aside, of records and of reads | 1.5% and 13% | 1.5% and 20% |

**With 18 hubs returning at peak, the others' p99 is far past 1.25 times normal.** In the second run, nine tenths of the units had
an acknowledgment p99 of at most 1.2 s, and the heaviest tenth 5.1 s.

## More hubs, and more units

```sh
jq '.hubs=200 | .units=900' scenarios/growth.json > growth.json   # then run it as above, with --outside links
```

1,000 records a second, whose payloads come to 5.7 Mbit/s, on the real links of `peak.json`, with the default
fault budget. Hubs were on 61 four-core virtual machines and units on 7 more, so **120 hubs are two to a machine, and 200 three or
four.** One run each at `2d5f695`, none with a violation. Times, traffic and CPU are from the last 20 s of 35 s of
load; the JVMs were still compiling. Traffic is what the mean hub receives.

| Hubs | Units | Report-to-proof p50 / p99, ms | Acknowledgment p50 / p99, ms | Idle, kbit/s | Loaded, Mbit/s | Proof p99, kB | Hub CPU, cores | Memory, MB |
|---|---|---|---|---|---|---|---|---|
| 20 | 900 | 181 / 245 | 176 / 240 | 108 * | 10.4 | 198 | 0.46 | 517 |
| 60 | 900 | 310 / 439 | 167 / 237 | 230 (target 256) | 11.1 | 184 | 0.46 | 519 |
| 120 | 900 | 574 / 776 | 173 / 268 | 430 | 12.4 | 231 | 0.48 | 551 |
| 200 | 900 | 970 / 2,673 | 218 / 607 | 738 | 13.8 | 288 | 0.50 | 598 |
| 60 | 3,000 | 325 / 448 | 167 / 236 | 342 * | 11.3 | 503 | 0.51 | 611 |
| 60 | 10,000 | 385 / 601 | 168 / 287 | 579 | 11.6 | 1,348 | 0.63 | 929 |

Idle traffic is from 30 s with no records, put ahead of the load. Those marked * are from one machine with
emulated links at `a349466`, after a short load. At 200 hubs the busiest machines had no core to spare.

CPU hardly moves with the number of hubs, because each hub spends a fixed budget on inventories. Report-to-proof
pays for that, at about 4.4 ms for each hub. Units cost proof size and memory. [Where the design ends](#where-the-design-ends)
says what grows.

## Where the design ends

Every hub holds every record, talks to every other hub, and proves a frontier that lists every unit.
So more hubs add safety and readers, and never capacity for writes. The last section has
the measured curves, from 20 to 200 hubs and from 900 to 10,000 units. This one says what grows, and
what stops it. `N` is the number of hubs and `U` that of units.

In practice, a report-to-proof of 500 ms at p99 ends between 60 and 120 hubs, a 400 kB proof between 900
and 3,000 units, and a hub of 1 GB at about 10,000 units. Past those the cluster is slower or larger, and keeps
its promises. No load has been run beyond 200 hubs or 10,000 units. With three hubs and 100,000 units, nearly all
silent, queries, proofs and exports work; the proof is 6 MB, and the folder from `init` is 1.5 GB.

### What grows

| Cost | Grows with | Why |
|---|---|---|
| A hub's download, disk and signature checks | The rate of records | Each hub is a full replica |
| An idle hub's traffic | `N`, and `U` | An inventory from each hub every 1.5 s, and a head from each unit every 30 s |
| Report-to-proof | `N` | A hub sends 400 to 1,100 reports a second in all, so each peer hears from it less often. A proof waits for two such turns |
| A unit's checks and download, for each batch | `N` | `W` receipts, which by default is 30% of the hubs and three more |
| A proof's size and check | `U`, and `N` | A key and a signed head for each unit, and `R` witnesses, each with its differences |
| A hub's memory | `N` times `U` | Up to 24 inventories of each hub, at 8 bytes for each unit |
| Connections and handshakes at a start | `N` for each hub | One connection to each peer |

## The store alone

The store alone, without the query index, on a 32-core AMD EPYC virtual machine with ext4. Other
work kept the machine and its disk busy throughout. Each figure is from one run, with 900 units
unless it says otherwise.

```sh
mvn -q -Pbundle -DskipTests package
options=cli/src/main/resources/muster/cli
java @$options/common.options @$options/hub.options -cp lab/target/muster.jar \
  muster.lab.bench.StoreBench DIR --records 1200000
```

| Load, 700-byte payloads | Flags | Result |
|---|---|---|
| 20,000 records/s in 12,000 runs/s | `--records 1200000` | 2.0 µs a record in `append`, 4.7 µs on the store's threads and 1.7 µs in the collector (which also clears up after the generator). Append to synced: p50 7 ms, p99 20 ms. 868 bytes on disk for a 732-byte record. |
| The same over 10,000 units | `--units 10000` | 2.7, 5.4 and 2.8 µs; 93 MB of heap; an 8 MB checkpoint |
| Catch-up in runs of 64, two runs | `--rate 0 --run 64 --records 5000000` | 535,000 and 577,000 records/s; 813 bytes on disk |
| 40,000 roots at the ends of recent runs | any | p50 3 to 9 ms |

With `tree` and `checkpoint` deleted, a start with 280 million 31-byte records (`--rate 0 --run 64
--bytes 0`) took 319 s. Mending one rotten page of `tree` needs the same replay.

## Measuring a large store

```sh
./muster large-store DIR                                     # 240 GB
./muster large-store DIR --bytes 0                           # as many records in 41 GB
./muster large-store DIR --records 480000,4800000,48000000   # the full payload in 42 GB
```

This starts one hub process with default flags, as a cluster of one, and fills it through
`/v1/ingest`. The 900 units and the kinds have the skews of `peak.json`, but reports have 40 million
keys. At each size it does the following. The results are in [A large store](#a-large-store).

1. Writes as a hub at peak sees it: 20,000 records a second, 1.7 under each signed head.
2. Drops the hub's files from the page cache, and reads through the API while that load goes on. Each
   proof goes through the checker. Each row's unit, position, time and value are compared with what
   was generated, and a wrong one ends the run.
3. Kills the hub, drops its files again, starts it, and checks that it holds all that it had synced.
4. Times a dispatch desk. On the quiet hub: the changes in the last 2,000 and 300,000 records, which it
   checks, and `query --contested`. At peak load: half a second's changes, the list of kinds, and a
   read and `decide` with a token for two kinds.
5. Scrubs the store, and has the hub rebuild its index, unless `--no-rebuild` is given.

| Key | Is |
|---|---|
| cold | A report's key, drawn evenly. Most have a few records or none. |
| warm | A sum's or a set's key, drawn evenly. At full size hundreds of units have written it. |
| hottest | The most written. The sum has 4.4% of all records, from all units. |

`--keep` leaves `DIR`, and a later run with the same `--bytes` goes on from it.

## The index alone

[A large store](#a-large-store) has queries and rebuilds in a real hub. This is the index alone, with
compaction and collection, on made-up records with the skews of `peak.json`. One run at `dbc6a10`, on
a 32-core AMD EPYC that other work kept busy.

```sh
cd .build/current   # made by ./muster
java @conf/common.options @conf/hub.options -cp lib/muster.jar muster.lab.bench.IndexBench 3 28 280
```

| Records | 3 million | 28 million | 280 million |
|---|---|---|---|
| CPU to index a record, µs | 2.6 | 3.0 | 3.7 |
| Disk for each record, bytes | 40 | 43 | 48 |

Random request ids (`--request-ids`) cost much more, since each is looked up: 14 µs a record at 3
million records, and 19 µs at 12 million. Larger stores of them have not been measured.

## A proof's size and check

For 900 units that write 20,000 records a second with Zipf skew, and 41 witnesses that are each 50
to 150 ms behind in each log. Medians of 30 proofs, as a range over three runs, on one thread of a
shared AMD EPYC machine with SHA instructions, on JDK 25. The build time leaves out reading tree
nodes from a hub's store, and the hub's own check of its witnesses. Two thirds of a check is the heads'
signatures, which `muster verify` and the lab spread over all cores.

| | 40 million records stored | 280 million |
|---|---|---|
| Proof | 359 KB | 385 KB |
| Proof with no witnesses | 148 KB | 148 KB |
| Build | 5 to 7 ms | 5 to 6 ms |
| Check, by a checker that saw the proof of 200 ms before | 32 to 43 ms | 33 to 37 ms |
| Check, by a new checker | 98 to 129 ms | 95 to 109 ms |
| The first check in a JVM (not a median; libraries loaded) | 283 to 309 ms | 239 to 304 ms |
| Another answer under a proof already checked | 0.3 to 0.5 ms | 0.4 ms |

```sh
mvn -q -pl proof test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java --enable-native-access=ALL-UNNAMED \
  -cp "proof/target/classes:proof/target/test-classes:$(cat proof/target/classpath)" \
  muster.proof.ProofBench 40000000
```

## Sampling

On one 32-core AMD EPYC virtual machine with AVX-512, over loopback, from one run each unless it says more. Other work kept
its load average between 30 and 150 throughout. `./muster drill NAME DIR` starts 60 hub processes.

| What | Command | Target | Measured |
|---|---|---|---|
| Healthy data, 18 hubs killed | `drill down` | `available`; 3% of a full stripe; 2^-20; false alarms under 0.1% | 1,000 of 1,000 `available` at 2^-20; 2.18%, at most 2.24%; 31 ms each. |
| 18 down, 12 withholding, one paused | `drill withheld` | A lagging hub catches up; withholders named in 30 s; nobody else accused | In three runs it caught up in 3.3 to 4.9 s, and named all 12 in 5.2 to 6.1 s. Every honest hub had, 27 to 29 s after the first was launched. Nobody else was accused. |
| Every replica wiped, 19 random columns left | `drill destroyed` | `unavailable`; no claim above it | At all 60 hubs; none |
| Then a twentieth column | | Back, byte for byte | At all 60 hubs in 19 s; all columns again 22 s later |
| Four cheats: first few samples only, under half a column, wrong cells, a wrong coding | `drill cheats` | No bad data stored or claimed | All 56 honest hubs hold the true records and no others; only the four are accused |
| Healthy data, all 60 up | One full stripe, 60 hubs in one process | 3% of a full stripe | 2.39% |
| False `available`, bound loosened to 1/4 | `ErrorRatesTest` with `-Dmuster.trials=5000`: 60 hubs in one process | The formula: 7.30% ± 0.37 | 7.24% |
| False alarms, with 25% of answers lost | The same | The formula: 70.2% ± 0.65 | 70.5% |
| `blackout.json` | `scenario run` | No violation | None, on [separate machines](#separate-machines). Of 437 samples at working hubs, 436 were `available` and one `at_risk`. |
| The sampling thread in `one-machine-peak.json` | `sampling.cpu_ms` and `sampling.bytes` in `status`, over 70 s | 0.05 core; 2% of traffic | 0.032 core, 0.037 at the worst hub; 0.03%. It had coded about a third of the full stripes when the load ended. |
| An idle hub that has 770 tails yet to code | `sampling.bytes` in `status` over 240 s, at 15 of 60 hubs, after 900 units have each written a few records | | 35 kbit/s (24 to 45), both ways together |
| The optional Vector kernel, 20 to 60 shards | `mvn -q -pl lab -am -Pjmh clean process-test-classes` | 1 GB/s | 1,083 ± 190 MB/s at load average 60, and 834 ± 577 at 90. With AVX2, 319 ± 302 at 50 to 90. |

The thread's time leaves out the garbage collector, the compiler and the event loop's part in sending.

The stopping rule gives these by arithmetic.

| Hubs asked | Passing | Cells from each |
|---|---|---|
| 46 | 45 or all | 1 |
| 42 | all | 1 |
| 42 | 41 | 2 |
| 42 | 30 | 4 |
| 42 | 20 | 32 |

For exact rates, follow the distribution of `p` through the stages. If each hub that is left passes a
stage with chance `q`, then `p` becomes `Binomial(p, q)`; the outcomes that meet the bound are taken
out as `available`. For a lost stripe at its best, `k - 1` hubs always pass, and for the others `q` is
`(1/2 - 1/cells)` to the power of the stage's new samples. For a healthy one `q` is the chance of a
timely answer, and a **false alarm** is whatever never meets the bound.

| Requests that time out, with 42 hubs up | False alarms, by that formula | Cells, on average |
|---|---|---|
| 0.1% | 1e-39 | 44 |
| 1% | 2e-17 | 56 |
| 5% | 0.02% | 105 |
| 8% | 5% | 186 |

## Dashboards

A page of changes reads the records that have come since its cursor, of all kinds, and none before
it. Followers share a quarter of a hub's cores, two at most, and wait apart from queries. Contested keys
are found among the kind's `set` values alone.

These times are from one hub with 30 to 32 million records of about 23 bytes, from 900 units, on an idle 32-core AMD EPYC
virtual machine, at `2c443af`. Each is the middle one of three runs on one kept store. A request is repeated for 2.5 s,
so p99 is about the slowest. The first three rows start with the hub's files out of the page cache, and the others run
while about 16,000 records a second arrive. [A later section](#measuring-a-large-store) describes the command.

```sh
./muster large-store DIR --bytes 0 --period-ms 2500 --no-rebuild --records 30000000 --keep
```

| Request | p50 / p99, ms |
|---|---|
| One kind's changes among the last 2,000 records | 17 / 175 |
| One prefix's changes among the last 300,000 | 433 / 821 |
| `query --contested`, with 10,000 contested keys | 1,992 the first time, and 148 again with no new records |
| One kind's changes in half a second | 18 / 20 |
| The list of kinds | 14 / 24 |
| One key, with a token for two kinds | 1.5 / 7.4 |
| `decide` on two keys that all units write, until its record is saved, without starting a JVM | 595 / 786 |

## Appending and importing

Each is from the command's start until all its records are saved. Five hubs (`W` = 4) and the
command shared 8 cores of a 32-core AMD EPYC machine that was busy with other work, over loopback.

| Command | Input | Time | Records a second | Peak memory |
|---|---|---|---|---|
| `append` | A million lines, 103 MB | 12.9 s | 78,000 | 225 MiB |
| `import --op add --key depot --value amount` | A million rows, 61 MB | 17.7 s | 56,000 | 219 MiB |
| `import --op set --key depot,item --time date` | A million whole rows out of time order, 60 MB | 16.6 s | 60,000 | 434 MiB, with its mapped spool |

The first two are single runs at a load average of 22 to 40; at 58 to 103 they took 14.9 and 18.8 s. The
last is the median of 15.5, 16.6 and 18.4 s, at 62 to 83 and with raised priority.

An `append` of one line takes about 1.1 s.
A program that writes often should use the local API or the Java client, which start no process for
each record.

## Export and ingest

| Records of about 220 bytes | File | `export` | `ingest`, all new | `ingest` again |
|---|---|---|---|---|
| 1,000 | 0.2 MB | 0.9 s | 1.4 s | |
| 2,001,000 | 447 MB | 3.7 s | 9.9 s | 6.6 s |

These are single runs over loopback on a busy machine, with no start-up archive. Neither command used
over 160 MB. The hub goes on indexing after `ingest` returns.

## The runs for 0.2

[The manual's table](../docs/performance.md) is from `6b3c958e`, but for these rows: 960 machines (`056b4215`), `thin-links.json` (`32031909`),
the races with BookKeeper and Hypercore (`db2f7c80`), `one-machine-peak.json` (`f76c9e1a`), and the simulated
[failovers, sole holder](catch-up-on-the-new-transport.md) and [idle traffic](fresh-reads.md).

| `peak.json`, whole | Report-to-proof | Acknowledgment | Worst hub; worst 10 s | µs | Catch-up |
|---|---|---|---|---|---|
| First | 326/676 | 292/547 | 1,683; 1,230 | 70.0 | 33.7 s |
| Second | 323/609 | 292/526 | 3,871; 3,283 | 69.3 | 34.0 s |
| Third | 313/585 | 285/534 | 1,206; 1,106 | 67.9 | 31.8 s |

All three had the same machines. On another set, 0.1 gave 325/613 and 86 µs for the first 80 s, with no kill.

- **One more run of the peak failed its check, and the next was stopped.** It had been started while hubs of the run before were still being
  audited. The same seed gives the same keys, so its hubs pulled that run's records, and the checker rightly called them invented.
- **`thin-links.json` first gave 2.3 s/never,** with one unit's records unsaved at the end. [The cause](pacer-on-a-busy-machine.md#a-loss-that-was-learnt-too-low) was mended.
  Its p99 of 8.1 s is still worse than the 4.0 s at `1636230`, though that run had four-core machines.
- The draws' seeds were 88877 and 95526. In the first, one hub had 62 of the 84 slowest proofs; we did not find out why.
- `rejoin.json` gave 248/2,373 ms and 98.95% complete, with most of its tail in the cold first 10 s. Others' p99 was 590 ms during the catch-up and 434 after it.
- The three `growth` files ran with emulated links on fewer cores than in 0.1, and count their cold start, so they cannot be set beside its figures.
  The simulator gives them 176/246, 257/345 and 312/412 ms. Inventories no longer slow down at a low load, which may have cost the 200 hubs their CPU.
- On one machine the baseline, `0f46201`, failed three runs of three, in turn with 331/1,405, 335/1,253 and 372/1,200 ms.
- With 100 million records 0.1 took 835 MB and 2.2 s to start, on the same busy machine. Five smaller restarts of each overlapped. 280 million were not tried.
- The [independent check](independent-check.md)'s schedule was run again on the product code of `32031909`, with kills in place of its power cuts. No rule was broken, in 10,396 answers.
