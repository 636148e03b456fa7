# The baseline

The first commit on which the main job ran end to end is the baseline: `0f46201`. Later versions
are measured against it.

It fails `scenarios/one-machine-peak.json`. These are three runs on a 32-core AMD EPYC virtual machine
that ran nothing else, taken in turn with three of `49421dc`:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Verdict | FAIL | FAIL | FAIL |
| Units with records never saved, of 900 | 546 | 235 | 66 |
| Records saved, of 1,065,283 | 625,235 | 905,740 | 1,028,234 |
| Report-to-proof, p50 | never | never | never |
| Acknowledgment, p50 | 64 s | 50 s | 44 s |
| Reads that were `complete` | 59% | 58% | 55% |
| Hub CPU for each record made | 54 µs | 55 µs | 55 µs |
| Most resident memory | 1,046 MB | 1,053 MB | 1,054 MB |
| Wire bytes for each payload byte | 3.26 | 2.56 | 2.10 |

It lost no saved record and gave no wrong answer: its only violation is `not_saved`. The CPU figure is
that of a full core, so it says little. It collapses early: within the first ten seconds,
well before the peak rate, the median record is already one that will wait over 35 s.

## Against `3f063ad`

A later comparison on the same kind of machine, with ext4: the median of three runs in turn, with the range.
The readers of `3f063ad` make two untimed reads before time zero, and the baseline's do not. The targets
are those that `peak.json` had then.

| | Baseline, `0f46201` | `3f063ad` | Target |
|---|---|---|---|
| Verdict | Fails 3 of 3: records left unsaved | Passes 3 of 3 | |
| Records saved | 50% (42 to 72) | All | |
| Report-to-proof, p50 | Never | 393 ms (373 to 522) | |
| Report-to-proof, p99 | Never | 1,235 ms (1,151 to 5,621) | 500, missed |
| Acknowledgment, p50 | Never (56 s to never) | 367 ms (343 to 507) | |
| Acknowledgment, p99 | Never | 1,223 ms (1,170 to 5,758) | 450, missed |
| Reads that are `complete` | 54% (53 to 56) | 100% | |
| Hub CPU for each record, with warm-up | 54.2 µs (54.1 to 55.3) | 51.4 µs (49.4 to 51.7) | 45, missed |
| Most resident memory | 1,048 MB (1,045 to 1,079) | 747 MB (735 to 824) | 1 GB |
| Wire bytes for each payload byte | 3.56 (2.80 to 4.22) | 1.14 | 1.3 |
| One-key query, p99; the baseline's includes JSON | 186 ms (161 to 244) | 54 ms (52 to 59) | 20, missed |
| Proof size, p50 | 166 kB (165 to 168) | 177 kB (177 to 179) | 400 |

In the worst run of `3f063ad` the cores waited 50 s in all for other tenants, against 11 and 12 s in the other two.

[overload.md](overload.md) says why it collapsed, and [cpu-and-warm-up.md](cpu-and-warm-up.md) where the
CPU went. [Performance](../docs/performance.md) has today's figures.

## Release 0.1 on separate machines

The manual gave these figures until [the transport was replaced](one-transport.md).

```sh
muster scenario run FILE --out out --hosts hosts --index I --start-at TIME --outside links
```

Sixty hubs ran on a virtual machine each, and the units on others (eleven at peak), all with four AMD EPYC cores. Delay, loss
and the hubs' caps were real, with 1,500-byte packets; units had no cap. The virtual network took about one core
of each hub's machine at peak, and some machines were much slower than others. Hubs started cold, but for two untimed reads each. Each
figure is from a single run, and no run had a violation. Wire bytes include IP and UDP headers.

**Peak.** 20,000 records a second, 80 ms, 1% loss, and the busiest hub killed for 30 s, at `a5adaed`. The run was `peak.json`
**cut from 300 s to 200 s**, with the kill still half-way:

```sh
jq '.duration_s=200 | .settle_s=6 | .events[1].at_s=100' scenarios/peak.json > peak.json
```

| | Measured | Target |
|---|---|---|
| Records saved | 3.7 million: all but those of the 50 silent units | |
| Report-to-proof, p50 / p99 | 311 / 467 ms | 500 ms at p99 |
| Its p99 at the worst hub, and in the worst 10 s | 4,852 and 924 ms | |
| Acknowledgment, p50 / p99 | 281 / 443 ms | 450 ms at p99 |
| Reads that are `complete` | 100% | |
| Set aside | 1.5% of records and 1.0% of reads; the killed hub took 67 s to catch up | |
| Wire bytes for each payload byte | 1.297 | 1.3 |
| Hub CPU for each record | 73 µs | 45, missed |
| Most resident memory | 887 MB | 1 GB |
| One-key query (the signed answer, without JSON), p50 / p99 | 6.3 / 47 ms | 20 ms at p99, missed |
| The same at a past frontier | 9.0 / 63 ms | 20 ms at p99, missed |
| Proof size, p50 / p99 | 351 / 375 kB; the largest, 1.9 MB | 400 kB |
| Proof check, on the same busy machines, p50 / p99 | 59 / 170 ms | 100 ms, missed at p99 |

**The margins are thinner than the difference between runs.** Two runs of nearly this design had a report-to-proof p99 of 479 ms (with no kill) and 672 ms
(with the units on seven machines). The last run of all 300 s, at the older `2b46fbf`, had 759 ms.

| Stage | p50, ms | p99, ms |
|---|---|---|
| Made to queued: the unit's sync | 2 | 20 |
| Queued to accepted: batching, a round trip to the hub, and its sync | 89 | 205 |
| Accepted to saved: batching, one or two hops to other hubs, their syncs and receipts | 186 | 301 |
| Due to proved, alongside those three | 297 | 436 |

![The stages, second by second](stages.svg)

The kill costs two seconds with a p99 of 1.6 to 1.9 s. In the 672 ms run, an ordinary hub took 0.45 of a core to hash records and
check heads, 0.27 for the protocol, 0.27 for datagrams, 0.13 for sampling and 0.11 for commits.

**Blackout and thin links**, with settling cut short.

| | Commit | Report-to-proof, p50 / p99 | Acknowledgment | `complete` | Target |
|---|---|---|---|---|---|
| `blackout.json`: 30% down, with liars | `97bfa34` | 433 / 2,642 ms | 199 / 1,666 ms | 99.86% | 2 s, missed; 99% |
| `thin-links.json`: 300 ms, 5% loss, 5 Mbit/s up | `5e4aff1` | 1.2 / 5.9 s | 0.9 / 3.7 s | 100% | 5 s, missed |

On two-core machines, where the virtual network left the hubs short of CPU, the blackout's p99 was 16 s at `d58f45c`.

On thin links each hub was pinned to one core, and `tc` shaped its uplink. Hubs received 2.2 bytes for each of payload.
Report-to-proof is 1.0 / 1.3 s when steady. The tail is the first 30 s, and the records of the 100 units that return with backlogs.

