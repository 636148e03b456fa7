# Stalls on a single core

## The problem

`one-machine-peak.json` had a report-to-proof p99 anywhere from 0.4 to 14 s, and we could not say why one quiet run gave 8.6.

## What a log of each hub showed

A private build logged each hub's controls and counts every second, and we sampled the cores beside it.

- **Stalls moved from hub to hub, and hit idle ones too.** A hub with 22 units and 300 records a second of its own ran 200 to
  590 ms late for three seconds. In such seconds a profile had its usual mix. So the virtual core had got slower, and the hub had
  no room for that: the controls spend whatever is spare on smaller batches, and leave the median hub 85% busy.
- **A late hub got no cheaper.** Other hubs' signatures were a quarter of its core. With more cores those wait for `head-check`, where one
  unit's runs [share a check](signature-tables.md). On one core the loop checked each as it came.
- **Its own units waited behind that work,** for several rounds of the loop each: to be read, synced, bundled and receipted.
- **The runs of many seconds are overload.** Once saves are late, the heaviest units are [made to wait](pushing-back.md). They are over 1% of
  the records, so p99 is their backlog, which grows for as long as the hubs are full.

## Options

Each figure is the p99 of one run, in ms, on a 32-core AMD EPYC virtual machine with light work beside it.

| | Runs | Verdict |
|---|---|---|
| As it was | 362, 638, 756, 798, 871, 889, 1,013, 1,363, 1,370, 1,393, 2,279 | |
| **A `head-check` thread on one core too** | 530, 596, 743, 931, 1,003; with a profiler, 1,182 | Kept. It costs about 1.5 µs a record |
| Units always gather for 200 ms at peak | 504, 885; with the thread, 526 | No: hubs with cores to spare would wait too |
| The thread, and units gather from 10 ms of lateness, not 25, and for 8 times it, not 6 | 749, 756, 895 | No: inside the range of the thread alone |
| The thread, and the optimizing compiler for the handshake's curve | 896, 1,000 | No: handshakes still took 4% of the busiest core |

Those ranges overlap, so we made the shortage on purpose. A loop on each hub's core took 35% of it.

| | p50, s | p99, s |
|---|---|---|
| As it was | 0.8, 4.1, 6.3 | 18, never, never |
| With the thread | 0.8, 0.9, 0.9 | 12, 17, never |
| With the thread, earlier, with 30% and 45% taken | 0.4, 0.5 | 1.1, 2.3 |

The last row took more away and did better, so the machine's own speed moved these as much as the loop did. In the two
pairs that ran back to back, the median was 4.1 against 0.8 s, and 6.3 against 0.9.

On a slower machine that ran nothing else, four runs of each in turn (09fd1f9 against the thread alone):

| | p50, ms | p99, ms |
|---|---|---|
| As it was | 436, 455, 485, 504 | 1,108, 2,041, 3,551, 9,270 |
| With the thread | 354, 398, 406, 654 | 1,091, 1,321, 1,801, 3,366 |

Other tenants took a tenth of the cores' time in the thread's worst run, and 3% at most in the rest. The median p99 fell to 0.56, but lies inside
the old range. We kept the thread because every comparison leaned the same way, and because it removes a special case.
Three later runs there gave 1,151, 1,235 and 5,621 ms, so the runs of many seconds remain.

## Wrong guesses

- **That the thread had ended the runs of many seconds.** Our first two runs with cores taken away said so, and the next three did not.
- **That units changing hubs caused the stalls.** The busy hubs do get up to 60 dials a second, mostly in vain, for up to 5% of a core. But
  hubs with no dials stalled too.
- **That a unit's own window starved the heaviest.** It was full, but at up to 1.6 MB, because the hub was holding that unit back.

## What is left

The loop's profile is flat: TLS 8% of the hub's CPU, adding records 6%, sending 4%. One item stood out. The cipher library wipes
its buffer after each TLS record, and unoptimized that took 1.7%; `one-core.options` now lists `Arrays.fill`.
Hubs that measured their idle time could keep a reserve, where lateness only tells them that it has gone. That was not built.
