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

[overload.md](overload.md) says why it collapsed, and [cpu-and-warm-up.md](cpu-and-warm-up.md) where the
CPU went. [Performance](../docs/performance.md) has today's figures.
