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
