# Spreading units over their homes

## The problem

`h0` is first home to 17% of `peak.json`'s records, and its busiest unit alone makes 6.6%. Quotes already took it to about 12%. They went no further, since a unit moved only for a
fifth of its time and 30 ms, and then did not ask again for a minute. But the next hubs have room only once their own units have moved on.

## The design

- A hub quotes its busy units 0.2 ms more for each kB/s beyond 2.5 even shares. Quiet units do not hear of it, since their handshakes would cost more than their records.
- A busy unit moves for 10 ms and a twentieth, and at a slow hub asks again after 3 s, and then ever less often.
- A hub counts half of what each newcomer would bring, for a moment, so that one low quote does not draw them all.
- A hub that freezes twice in 10 s adds the pause to its quote. No scenario was run for this alone.

A steeper price with the old rule for moving was not built. Twice a quote is how long units [bear a lying hub](unit-failover.md#whose-word-a-unit-waits-on), so quotes must stay small.

## Measured

`peak.json` in the timed simulator, with the ramp cut to 3 s and `h0` killed at 13. One run each, so 20 ms at p99 is noise. The seconds in which units move are included.

| | `h0`'s share | Acknowledgment before the kill | p99 of `h0`'s units after it |
|---|---|---|---|
| Before | 11.8% | 206/340 | 901 |
| Spreading | 8.6% | 204/322 | 1,071 |
| And batches of four records leave after 7 ms, not 20 | | 203/310 | 1,003 |

Hellos rose by half, to about 180 a second over those 17 s. The rule for early batches was then changed from four records to two packets' worth, so that tiny records still share a signature.
A shorter wait for all units was not tried. Each batch costs its hub about eight packets, and the busiest hubs have least CPU to spare.

**The kill was no better.** The busiest unit stays at `h0`, and its new link began at half of the rate that it writes. A first guess of 16 Mbit/s has since been made for a unit that moves.
