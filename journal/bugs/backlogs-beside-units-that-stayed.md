# The window is too bold for a returning crowd, and too slow for a sole holder

Status: open

**Found by** two tests in virtual time, when the window replaced the intake rates.

- `ReturningCrowdTest`: the units that stayed have a p99 of 640 to 930 ms, where 700 is allowed. Most of the load in the worst second is a second wave of handshakes, from units whose saves took over 750 ms. It passes with the [unit's new rules](../when-a-unit-leaves.md).
- `CatchUpTest.bothWaysGoAtOnceAndCostOthersLittle`: a hub that alone holds 6,000 records spreads them one to two seconds later than before.
