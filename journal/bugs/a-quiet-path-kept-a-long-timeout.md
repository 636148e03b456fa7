# A quiet path kept a timeout of 5 s after a queue had gone

Status: fixed

**Found by** `ManyUnitsTest`, in which one unit's lost record was not resent before the run ended.

**Cause.** Its first round trips took 2 s, while the hub's port was swamped. A later one of 65 ms moved the estimate by an eighth, and raised its variation.

**Fix.** A sample under a quarter of a long estimate starts it again from the first guess.

**Test.** `RttEstimatorTest`.
