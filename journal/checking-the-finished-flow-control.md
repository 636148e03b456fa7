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
