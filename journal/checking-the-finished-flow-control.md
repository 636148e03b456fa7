# Checking the finished flow control

Flow control, catch-up, routing, commits and start-up all changed for 0.5, mostly by the simulator's figures. This is a check of the result on real processes,
by a model that wrote none of it. The machine had 32 AMD EPYC cores and ran nothing else. No file, seed or limit was changed, and every run is here. Pairs are p50/p99 in ms.

## Twenty cold hubs at the peak

`muster scenario run scenarios/one-machine-peak.json`, with 0.4.1 (0cd9997a) and 96f1c59c in turn. Every run saved all 1,065,283 records, with no violation.
CPU is a hub's for each record, from second 15.

| Build | Report to proof | Acknowledgment | CPU, µs | Of that, compilers | Hubs' cores busy | The host took | Remarks |
|---|---|---|---|---|---|---|---|
| 0.4.1 | 1,229/12,977 | 954/12,568 | 48.4 | 11.6 | 97% | 4% | `TOO LOADED` |
| 96f1c59c | 203/726 | 158/717 | 36.0 | 3.0 | 71% | 0% | Waits in time |
| 0.4.1 | 1,483/17,426 | 1,244/17,589 | 47.4 | 12.4 | 95% | 7% | `TOO LOADED` |
| 96f1c59c | 312/1,310 | 297/1,265 | 33.8 | 2.9 | 66% | 0% | Too long: `accepting` 1.6 s (limit 1.0), `fair_share` 1.3 (1.0), `hangover` 35 (32) |
| 0.4.1 | 566/4,714 | 395/3,165 | 42.7 | 9.8 | 85% | 0% | |
| 96f1c59c | 201/1,049 | 156/1,092 | 35.4 | 2.9 | 70% | 0% | Too long: `accepting` 1.6 s (1.0), `hangover` 41 (32) |

- **The target of 150/500 is missed in all three runs.**
- Only the third run of 0.4.1 is a fair comparison, since the host took cores from the other two. It agrees with three earlier quiet runs, of 686/5,860, 744/6,289 and 750/4,347.
- The CPU saved is the compilers'. The rest is 31 to 33 µs, as it was in that run of 0.4.1. The new build compiles before the load starts, which these figures leave out.
- The tail has moved from the cold start to second 40 and later. The slowest 1% of acknowledgments wait 560 to 700 ms to be queued in their own unit's outbox, before any hub has them, and 120 to 490 ms more to be accepted.
  All 900 outboxes and 20 stores share one disk, so its syncs are the first suspect. That was not traced.

## Faults under load

These are of 1e9fea38 alone. The first four ran side by side, each on cores of its own, and shared a disk. `behind-nat` ran beside the simulator. The host took at most 3%.
Every run said `TOO LOADED`, and had waits that were too long. **None lost a saved record or gave a wrong answer, but two scenarios still break the promise to accept writes in a partition.**

| Scenario | Cores; options | Violations | Report to proof | Acknowledgment | Longest wait to be accepted, s | Hubs' cores busy |
|---|---|---|---|---|---|---|
| `twelve-lost` | 10 | **No verdict** | | | | |
| | | **2 `refused_in_partition`** | Never | 16,526/never | 28 | 99% |
| | | **3 `refused_in_partition`** | Never | 15,696/never | 28 | 99% |
| `island-lost` | 4; `--crashes 4 --liars 0` | **48 `refused_in_partition`** | Never | 22,260/97,429 | 45 | 100% |
| | | **56 `refused_in_partition`** | Never | 21,829/92,891 | 49 | 99% |
| | | **31 `refused_in_partition`** | Never | 14,291/93,252 | 41 | 100% |
| `cold-restart-calm` | 8; `--crashes 1 --liars 1 --lean --load-cores 2` | None | 162/12,024 | 162/12,527 | 17 | 74% |
| | | None | 223/14,658 | 285/16,154 | 26 | 74% |
| | | None | 138/6,228 | 146/13,385 | 9.6 | 73% |
| `crowd-return` | The same | None | 444/31,322 | 1,135/28,261 | 35 | 57% |
| | | None | 264/26,450 | 1,106/29,123 | 33 | 60% |
| | | None | 110/18,459 | 109/19,033 | 22 | 57% |
| `behind-nat` | 8; `--crashes 3 --liars 1` | None | 352/4,001 | 291/3,889 | 3.5 | 72% |
| | | None | 366/4,845 | 305/4,381 | 2.9 | 74% |
| | | None | 343/3,836 | 280/3,179 | 4.6 | 69% |

- [That bug](bugs/refused-in-partition.md) stays open. One run each of a5a652a0 had 4 violations in `twelve-lost` and 21 in `island-lost`. The first is always the same: position 1,497 of `u2` in the one,
  and 1,012 of `u0` in the other. Those are among the busiest units.
- The first run of `twelve-lost` was stopped after 240 s, and had not begun its audit. The other two were over within 162 s. Its logs were not kept, so whether a hub or the runner hung is unknown.
- `cold-restart-calm` cuts the power of five hubs for 5 s, at 6,000 records a second. The units' backlogs were saved in 10 and 13 s at the median, and all within 16 and 19 s, in the two runs for which that was kept.
  0.4.1 had needed 84 s, on a busy machine. The longest `hangover`, 50 to 54 s, is from second 0 and so before the cut. The kernel dropped over 100,000 datagrams in each of those two runs.
- In `crowd-return`, 4,000 of 5,000 units come back with backlogs. **Those that stayed waited 12,358/28,242 and 11,336/31,081** for an acknowledgment, in the two runs for which that was kept. 0.4.1 gave 10 s and 75 s on a busy machine,
  so the median has not improved. Latency was normal again after 42 to 47 s, where the ideal is 1.6 s. All the units share two cores, which may be the limit.
- `behind-nat` misses its target, a p99 of 1.5 s. Its ten hubs start cold on eight cores.

## In the simulators

**Waits.** `muster sim waits 100001..100300` on 1e9fea38 broke no promise. [The same seeds](judge-of-waits.md) failed 163 times for 0.4.1, 123 of them by stall or hangover, and 94 and 55 times for b6249c49.

| | `basic` | `cpu` | `crowd` | `fade` | `fork` | `liar` | `nat` | `overload` | `power_cut` | `sync` | **All** |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Draws with a wait too long, of 30 each | 7 | 8 | 2 | 10 | 2 | 1 | 4 | 29 | 5 | 1 | **69** |
| By stall or hangover | 1 | 6 | 1 | 6 | 2 | 1 | 3 | 1 | 5 | 0 | **26** |

By kind, 41 draws failed `accepting`, 34 `fair_share`, 17 `stall`, 14 `hangover` and none `first_save`. The simulator passes 28 of its 30 small crowds, while the large one fails on real processes.

**Seeded faults.** Seeds 57310001 to 57311150 all passed on 4a3ed35b, in blocks of 25: 300 plain, 300 with `--erasing`, 275 with `--granting` and 275 with `--attaching`.

## Which promises were exercised

| [Promise](../spec/guarantees.md#the-promises) | On real processes | Result |
|---|---|---|
| 1. A saved record survives | Twelve hubs destroyed beside one that signs falsely; four destroyed; a power cut at all | Kept |
| 2. No false claim to be complete | Every proof checked, and the hubs audited, in every finished run | Kept |
| 3. The same root and answer | Answers set against a naive merge and each other. `behind-nat` asks no queries | Kept |
| 4. A unit's order | Proved roots, and reads of a unit's records | Kept |
| 5. A cut-off hub accepts writes | Two partitions, with a third of a core for each hub | **Broken** |
| 5. Its reads are `provisional` | The same | Kept |
| Sampling gives no wrong verdict | In those two scenarios | Kept |

Not exercised on real processes: sixty hubs or separate machines, a hub's rejoin after hours, peers that withhold data from sampling, partitions with CPU to spare, 200 GB, full or damaged disks, wrong clocks,
forks, roster changes, erasure, grants, attachments, decisions and upgrades. `peak.json` in slow motion was not run.
