# How long units gather

## The problem

Hubs that are short of CPU tell units to send fewer, larger batches. The rule of 0.3 was quadratic in the median hub's lag, and counted the
use of the cores beyond 70% as up to 19 ms of lag. So cores that were 85% busy made every record wait 200 ms more, and full ones 600, whether or not anything was late.
A compiler at work was enough. A profile of ten one-core hubs had receipts in 51/106 ms, and report-to-proof at 217/497.

## The rule now

Units wait 20 ms, and 10 more for each millisecond of lag beyond 8, up to 600. Only real lag counts. The lag that is used rises by at most 10 ms a second.
A queue is already the sum of the work that did not fit, so the wait settles at the shortest whose batches the cores can take.

## The race

Eight one-core hubs on perfect links, 900 units, in the timed simulator; one run for each cell. Cells are the acknowledgment, and then report-to-proof, p50/p99 in ms.
The latter rests on 130 reads.

| Records a second | 0.3 | Linear, with the use of the cores | **Linear, by lag alone** |
|---|---|---|---|
| 12,000 | 79/165; 183/292 | 45/104; 159/269 | 36/80; 159/352 |
| 14,000 | 136/275; 202/370 | 88/161; 229/346 | 45/123; 217/321 |
| 10,000, while compiling: seconds with a median acknowledgment over 150 ms | 11 | 5 | 7 |
| CPU a record at 14,000, µs | 60 | 63 | 66 |

A slope of 20 gave the same as 10. The price is CPU that was spare: hubs run at 92% where they ran at 84%. Proofs were no quicker, since their builds share the one core.
[An earlier race](one-machine.md#gathering-by-how-full-the-cores-are) saw a rule by lag alone swing between 80 and 600 ms. That rule was the quadratic one, with no limit on its rise. This one did not swing.

## Not chosen

A controller that integrates the lag, or the use of the cores, against a budget. Gathering cannot cure a slow disk or a busy neighbour, so a lasting 10 ms would wind it up to its limit.
