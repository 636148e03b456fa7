# A relay can spoil a head without being named

Status: not a bug

**Found by** the notes on [lazy checks](../lazy-checks.md).

Liars are promised to cost only time, and this one costs what every hub paid before checks were lazy: 72 µs a record in place of 60, with every read
still complete. Hubs are sized for that. A receipt covers the head's bytes, so nothing is saved under a spoiled one (`BadHeadsTest`).

Naming is not promised here, and could not be fair. The receiver cannot tell whether the origin or the relay spoiled the head, and to name either
would let one liar get an honest hub named. An origin's signature on each bundle would tell, at the price of the check that was to be saved.
