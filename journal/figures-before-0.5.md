# The figures before 0.5

This was the manual's page on performance until release 0.5. It mixes many builds, and "now" means the build that its section names. [The manual](../docs/performance.md) has the release's figures.

The main figure is **report-to-proof**: from when a record is due until its unit has it `saved`, and a random
hub has returned a fresh `complete` proof that holds it. Pairs are p50 / p99.

Builds `1265a47b`, `28f8c44c` and `3f78dabc` came between 0.4.0 and 0.4.1, and lack the present flow control. They had [faster signature code](signatures-in-lanes.md)
that has since been removed, so this release may be slower than their figures.

## Twenty cold hubs on one core each

`muster scenario run scenarios/one-machine-peak.json` takes them to 20,000 records a second. Build `96f1c59c` and release 0.4.1 took turns, three times each, on a virtual machine with 32 AMD EPYC cores.
The host took cores from two runs of 0.4.1, so the table has only its third, and best. [The journal](checking-the-finished-flow-control.md) has all six.

| What | 0.4.1 | Now | Goal |
|---|---|---|---|
| Report-to-proof | 566 / 4,714 ms | 203 / 726; 312 / 1,310; 201 / 1,049 ms | 150 / 500: missed |
| A hub's CPU for each record, from second 15 | 43 µs | 34 to 36 µs | |

The CPU that is saved is the compilers'. A hub now does much of that work as it starts, which these figures leave out.

## The peak and the crowd

Each hub had a virtual machine of four cores, and each figure is one run, with no violation. The two builds ran on different machines. Hosts took up to 18% of a hub's cores in the first peak, and up to 51% in the second.
So the columns do not compare the builds. [The journal](where-the-time-goes.md) has the method, and where the time goes.

| What | `8a1e279f` | `2c1e6b0a`, the later | Goal |
|---|---|---|---|
| `peak.json`: report-to-proof | 237 / 517 ms | 323 / 3,010 ms | 190 / 280 |
| Its p99 in the worst 10 s; at the worst hub | 807; 911 ms | 18; 19 s | 450 ms |
| Acknowledgment | 221 / 461 ms | 277 / 691 ms | |
| Hub CPU a record; memory | 55 µs; 1,077 MB | 64 µs; 1,725 MB | 30; 1,000 |
| Wire bytes a payload byte | 1.33 | 1.33 | 1.35 |
| One-key query, p99 | 49 ms | 119 ms | |
| A proof's size at p50; its check | 318 kB; 43 / 120 ms | 337 kB; 60 / 257 ms | |
| Catch-up after 30 s down, over the least time; over the least bytes | 1.3; 1.16 | 2.7; 2.5 | 1.3; 1.15 |
| The most that the peak's links save | 30,700 a second, with a p99 of many seconds | Not run | 30,000, with a p99 of 1 s |
| `crowd.json` at its peak: report-to-proof | 729 / 6,728 ms, in its first 100 s | 2,208 ms / no proof in time | 300 / 700 |
| Acknowledgment there | 528 / 1,548 ms | 1,026 ms / 95 s | |
| Saving the backlogs of 5,000 units that return at once | 4.3 / 8.9 s | 5.6 / 11.8 s | |
| A hub's memory in the crowd | 1.7 GB | 1.9 GB | 1.5 |

The other scenarios for sixty hubs ran once each, on build `1265a47b` and with emulated links. None had a violation.

| What | Measured | Goal | Result |
|---|---|---|---|
| `thin-links.json` | 843 / 2,391 ms | 900 / 2,000 | Missed at p99 |
| `blackout.json` | 230 / 5,851 ms | p99 1,000 | Missed |
| `rejoin.json`: over the least time; over the least bytes | 1.84; 1.41 | 1.35; 1.2 | Missed |
| An [eclipse](eclipse.md) beyond the fault budget: reads `complete`; acknowledgment | 93%; 276 ms / 20 s | p99 2 s while a proof is possible | Missed |

## A store of 200 GB

This fills one hub with 280 million records of 700 bytes from 900 units, and checks the answers on the way. The payloads are zeros, so the
239 GB of files fit in 42 GB on a file system that compresses. The fill takes 32 minutes on 32 cores and 68 on four, where the goal was 20. It needs `sqlite3`, and root to mount.

```sh
truncate -s 42GB large.img && mkfs.btrfs -m single large.img && mkdir large
mount -o noatime,compress-force=zstd:1,discard=async "$(losetup --find --show --direct-io=on large.img)" large
muster large-store large/store --zeros --no-rebuild --keep --records 28000000,280000000
```

These are single runs on four cores of a busy AMD EPYC, which the hub shared with its reader. Real payloads would make the disk read more.
The first five rows are of build `fc27747f`, straight after the fill, and the hub took 20,000 records a second meanwhile. The rest are of later builds, on a quiet hub that began with nothing cached.

| What | Measured | Goal | Result |
|---|---|---|---|
| Most resident memory, before any filter or count | 1,289 MiB | 1 GB | Missed |
| After a kill, until a `complete` answer | 4.3 s | 3 | Missed |
| CPU a record at peak; disk a payload byte, before compression | 67 µs; 1.30 | 1.29 for the disk | Missed |
| A cold key | 15 / 44 ms | p99 20 | Missed |
| A page of reports | 78 / 301 ms | p99 200 | Missed |
| 10,000 contested keys with two reports of each, over HTTP: again; after a restart | 0.16; 7.2 s | 1 | Missed at first |
| The same with no table yet, straight after the fill | 46 s | | |
| Every report of every contested key, with `muster query HUB --contested`: 4.25 million lines | 76 s | 1 | Missed |
| A filter on 2,700 records of a kind of 84 million, by their prefix | 1.6 to 2.6 s | | |
| The total of 50,000 sums of 140 million records, over HTTP | 36 s | | |

A cold read waits for the disk: two or three blocks for each record. [The journal](rent-or-buy-a-table.md) has the profiles.

With release 0.4, a new hub that was given a copy of such a hub's `data/` gave a `complete` answer 5.7 s after its start, and 0.5 MB had crossed the network.
The copy was a snapshot, so the time to carry it is not included.

## Questions and tables

Questions are of build `1f1c964d` in such a store, on 32 busy cores, as the median of seven over HTTP. SQLite has the same JSON rows with no index, and its time is the best of three.
`muster time-questions`, [since removed](making-the-lab-smaller.md), asked the same in a smaller store.

| What | Measured | Goal | Result |
|---|---|---|---|
| Counting a million rows by two fields | 224 ms; SQLite takes 1,902 | 1 s, and half of SQLite's time | Met |
| The same, first asked after a kill | 2.8 s | 1 s | Missed |
| The latest 450 reports; closed roads near a place | 19; 29 ms | 50 | Met |
| 120 casualties of a million, by age and place | 90 ms | 50 | Missed |
| One phone number among a million rows | 279 ms | 50 | Missed |
| The hub's memory meanwhile | 1.5 GB | 1 | Missed |

## Imports, tables and commands

`bench/time-commands 1000000` times these on three hubs, with an imported table of a million rows. Build `12f489c0` ran twice on four busy cores of an AMD EPYC, which the three hubs and the command shared.
It has not run on quiet cores, so the table also has three runs of the earlier build `600ec29f` on 16 of those. Do not compare the two columns.

| What | `12f489c0`, four busy cores | `600ec29f`, 16 quiet cores | Goal |
|---|---|---|---|
| The last hour's 70 rows of a history of 300,000: first asked; again | 330; 180 to 200 ms | 210 to 270; 110 to 130 ms | 200: missed at first |
| The whole table as CSV: over HTTP; by command | 9.4 to 10.3; 13.2 to 13.4 s | 8.5 to 9.3; 10.9 to 12.7 s | 5: missed |
| One key from its export | 2.0 to 3.0 s | 2.3 to 2.4 s | 1: missed |
| Importing it, until saved | 33 to 37 s | 20 to 23 s | 10: missed |
| The first count of it: after the import; after a restart | 13 to 15; 2.2 to 3.6 s | 5.1 to 5.4; 1.4 s | 1: missed |
| Listing 10,000 contested keys with three reports each, by command: first; again | 3.9 to 5.4; 1.8 to 2.7 s | 3.0 to 3.1; 2.0 to 2.2 s | 1: missed |
| `muster query` | 0.44 to 0.64 s | 0.45 to 0.61 s | 0.3: missed |
| `muster decide` | 0.72 to 0.94 s | 1.2 to 1.4 s | 0.6: missed |

The journal says what limits [commands](short-commands.md), [imports and the first count](what-limits-one-log.md), and [tables](rent-or-buy-a-table.md).

## Beside BookKeeper and Hypercore

Muster loses both races.

| What | Muster | The peer | Goal | Result |
|---|---|---|---|---|
| Highest rate held by 15 replicas on one machine | 40,000 records a second | BookKeeper: 60,000 | 1.2 times its rate | Missed: 0.67 |
| An empty replica on four cores fetches 4 million records: the median, and the worst | 7.8; 7.9 s | Hypercore: 6.9; 10.1 s | Twice its speed | Missed: 0.9 |

```sh
bench/run hold --systems muster --rates 40000,50000
bench/run hold --systems bookkeeper --rates 60000,70000 --linger-ms 200
bench/run catch-up --blocks 4096 --processes 4
```

Build `1f1c964d` and the peers took turns, three times each, on a virtual machine with 32 AMD EPYC cores and one disk. A rate is held if p99
stays under 2 s for 20 s. Each system held its rate in all three runs, and missed a rate 10,000 higher in all three. Release 0.2 held 50,000
on another such machine, and was not run again here.

The disk sets that rate. Fifteen hubs write 710 MB/s at 50,000 records a second, and this disk often falls below 500 after 12 GB.
While the disk kept up, builds near 0.5 acknowledged that rate with a p99 of 0.4 to 1.3 s, and BookKeeper 60,000 with one of 0.2 s. When it slowed, both took seconds.
[The journal](beyond-the-peak.md) has the runs.

Only Muster signs receipts and proves that a replica is complete, and Hypercore does not sync. [The benchmark](../bench/README.md) says what else
differs, and [the journal](peers.md#the-races-for-04) has every run.

## Decisions

Unless a row says otherwise, all have 900 units, on one virtual machine with 32 AMD EPYC cores. A cell with three figures has three runs, in turn with the other release's.

| What | 0.4.1 | Now | Goal |
|---|---|---|---|
| An override at a hub whose four peers have been frozen for 20 s, as a command | 36.3, 36.7, 36.2 s | 1.25, 1.20, 1.33 s | 1 s: missed |
| The same at a unit whose home is across the cut | | 1.54, 1.50, 1.68 s | |
| `query --fresh 5s` there | 5.6, 5.7, 5.5 s | 0.37, 0.39, 0.46 s | |
| The same read over HTTP | 5.0 s each | 37, 43, 47 ms | |
| `audit` of 2,952 decisions with 38 witnesses each, of which 131 are overrides, among 500,000 records, in 256 MB of heap | Fails at 500 | 25.5, 25.9, 27.2 s | 5,000 in 60 s: not run at that size |
| The same with 3,585 decisions, once | | 30.7 s | |
| The same with `--no-review` | | 9.7, 8.4, 9.4 s | |
| A stored decision with 60 hubs and 800 active units | | 18.7 kB | 35 kB |
| An answer's short proof there, and its warm check; the full proof | | 13.8 kB in 7.5 ms; 145 kB in 151 ms | |
| The same with 15,000 units, of which 10,000 have written, once: a decision; a short proof; the full one | | 32.8 kB; 27.9 kB in 7.0 ms; 1.9 MB in 1.7 s | 60 kB; 60 kB in 10 ms |
| A go there as a command, until saved: the median of five | | 1.43 s | 0.6 s: missed |
| A go there over 128 kbit/s and 600 ms, until saved, once each: at a running unit; as a command | | 6.6; 9.4 s | 6 s: missed |
| `depots.json --lean --until 80`, once: requests with a verdict on their merits within 10 s, at sites in reach | | 91.9% of 356 | 99%: missed |

```sh
bench/decide-cut-off ./muster
bench/audit/run .build/current /tmp/week 40 500000 2952    # once to fill it, and again to time it
bench/decisions/run .build/current 60 900 800 1
bench/decisions/run .build/current 60 15000 10000 0
```

In `depots.json`, the 60 hubs kept 28 cores 95% busy. All but 2 of those requests got their verdict, with a p50 of 3.5 s and a p99 of 20 s. The 21 at cut-off sites and the 14 with no hub were overrides, and took up to 40 s.

## Other workloads

These figures and goals are those of release 0.2.

| What | Measured | Goal | Result |
|---|---|---|---|
| Peak on 960 machines, with 30% going down and returning | 320 / 1,122 ms | No broken promise | Met |
| 26,000 records a second | 1.1 / 7.1 s | 32,000 within 1 s | Missed |
| 10,000 a second on two-core machines | 1.4 / 12 s | Twice 0.1's rate | Not compared |
| A draw: report-to-proof; reads `complete` | 442 / 2,263 ms; 99.83% | 400 / 1,500; 99.9% | Missed |
| Another, with its uplinks really shaped | 377 / 1,511 ms; 100% | The same | Missed at p99 |
| Those draws: wire bytes | 1.30 | 1.5 | Met |
| 67 small draws (simulated): the worst p99 | 949 ms | 1,500 | Met |
| Four at 85% of capacity (simulated): the worst p99 | 580 ms | 2,000 | Met |
| Four at twice their capacity (simulated): reads `complete` | 87 to 96% | 99% | Missed |
| `overload.json` (simulated): `complete`; p99 of the lightest and heaviest tenth | 100%; 4.3 s; 18 s | 100%; 1; 22 | Lightest missed |
| Saving again when a hub dies, freezes, withholds, turns thin (simulated) | 0.6, 1.1, 1.4, 2.3 s | 1.5 | Last missed |
| Spreading what one hub alone holds (simulated) | 1.5 to 1.6 times one copy | 1.5 | Missed |
| `growth.json` on two-core machines, from cold; CPU | 257 / 843 ms; 0.7 core | 195 / 270; 0.25 | Missed |
| With 200 hubs, three or four to a machine | 4.4 s / no proof in time | p99 700 ms | Missed |
| `one-machine-peak.json`, the worst of three | 331 / 1,405 ms | p99 200 | Missed |
| An idle hub's traffic (simulated, no samples) | 182 kbit/s | 230 | Met |
| 100 million small records: memory; start | 821 MB; 3.6 s | 908; 1.6 | Met; missed |
| Disk a payload byte | 1.29 | 1.29 | Met |
| A sample's share of its stripe | 2.2% | 3% | Met |

## Method

```sh
muster scenario run scenarios/peak.json --out out --hosts hosts --index I --start-at TIME --outside links
```

Peak is 20,000 records a second from 900 units, with real 80 ms round trips and 1% loss, and the busiest hub
killed for 30 s. Its units had no cap on their links, and 1.5% of records were
[set aside](../docs/history-checker.md#reportjson). A [draw](../docs/simulator.md) has unequal links. The other rows are
single runs, with emulated links.

Each of 60 hubs had a four-core AMD EPYC virtual machine, of which the virtual network took about one core.
The eclipse and `rejoin.json` had two-core ones. Settings were the defaults, with real syncs,
encryption, incompressible payloads and 1,500-byte packets. The one-machine rows are from 32 such cores, with
`muster large-store` and `muster drill down`.

The build for the other workloads was `6b3c958e`, which differs from release 0.2 in two settings of flow control.
[The journal](past-measurements.md#the-runs-for-02) names the rows from other builds.

## Sixty hubs on one machine

[`bench/rank`](../bench/README.md#ranking-builds) ranks builds in a minute each, with eight hubs. This longer benchmark has all sixty. It plays the first 35 s of the peak [in slow motion](../docs/scenarios.md#many-hubs-on-one-machine),
and takes 200 s on 32 AMD EPYC cores (family 25). Allow 64 GB of memory and 40 GB of disk.

```sh
muster scenario run scenarios/peak.json --out out/peak --slow 4.1 --until 35
```

Run two builds in turn, three times each, and compare the lines under `from second 20`. Discard a run that says `TOO LOADED`.

Release 0.3 and the earlier build `3f78dabc` took turns, three times each. That build lacks the release's last changes to repair and to the choice of hubs. Each cell is the range of the three runs, from second 20 unless it says otherwise.

| | 0.3 | `3f78dabc` |
|---|---|---|
| Report-to-proof, p50 | 262 to 289 ms | 198 to 201 ms |
| Report-to-proof, p99 | 446 to 625 ms | 256 to 302 ms |
| The same p99 from second 0, with all hubs starting cold | 430 to 555 ms | 523 to 718 ms |
| Acknowledgment, p50 | 251 to 270 ms | 196 to 198 ms |
| Acknowledgment, p99 | 431 to 480 ms | 242 to 293 ms |
| A hub's CPU for each record | 86 to 87 µs | 74 to 76 µs |
| Allocation for each record | 14 kB | 9 kB |
| The largest hub's resident memory, whole run | 751 to 776 MB | 851 to 874 MB |
| Wire bytes for each payload byte, whole run | 1.31 | 1.35 |

So that build, with its signature code, was faster at the peak. It took more memory and traffic, and its tail was longer while sixty hubs warmed up on shared cores.
Release 0.4.0 was slower than 0.3: 1,118 / 3,065 ms against 645 / 1,596, in [one run each on a busy host](peak-on-full-cores.md).

With [the fixes since 0.4.0](cost-of-the-fixes.md), build `ded3eb5a2` takes slightly less CPU for a record (77 µs against 80) and allocates more (10.1 kB against 8.6), as medians of three runs.
Report-to-proof was 206 / 361 ms against 201 / 361. That does not rank the builds, since all three of its runs said `TOO LOADED`, as did one of 0.4.0.

- Use this benchmark to rank builds. Its latencies are lower than those of separate machines, since it has no slow machine and no kill.
- Its CPU includes about 20 µs for the link emulator and the compilers of young hubs.
- Pauses, syncs and queries look about four times too quick, so it says little about them.

## Against 0.2

Hubs of 0.3 sync twice for each batch, where 0.2 synced once. At peak on one machine, that costs less than the runs differ:

| `one-machine-peak.json`: the median of three, and the worst | 0.2 | 0.3 |
|---|---|---|
| Report-to-proof p50 | 454; 620 ms | 434; 495 ms |
| Report-to-proof p99 | 2,032; 5,218 ms | 1,881; 2,677 ms |
| Acknowledgment p99 | 1,245; 5,128 ms | 1,308; 1,459 ms |
| Hub CPU a record | 50.7; 51.3 µs | 49.8; 51.7 µs |

The builds `f41f734` and `ce3c83bf` took turns on 32 AMD EPYC cores of a shared host. Every read was `complete`. A disk
with slow syncs would show more of a cost.

## Misses

- At peak, a hub's threads wait for a core more than half as long as they run. The busiest unit has most of the slowest acknowledgments.
- In the crowd, a hub on a slow machine proves late. In the worse run, one hub lost 39% of its CPU to its host, and had 93 of the 102 slowest proofs.
- In `blackout.json` and `rejoin.json`, release 0.2 did better on other machines. The cause is not known.
- A hub [compiles its code as it starts](compiling-ahead.md), and is slow if it meets a surge on one core before that is done. With 200 cold hubs of release 0.2, 2% of the records were still
  waiting in their outboxes when the run ended.
- On thin links, returning units' backlogs hold up the busiest units for about 10 s.
- In a heavy overload, hubs with thin downlinks answer `provisional` until they have caught up.
- After a catch-up, the query index takes about as long again.
- BookKeeper held only 10,000 records a second on peak's links, but at 5,000 and below it acknowledges sooner
  than Muster.
