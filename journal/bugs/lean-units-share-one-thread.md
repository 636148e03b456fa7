# All of a machine's lean units ran on one thread

Status: fixed

**Found by** a profile of the units' machines in `crowd.json`, on [sixty machines](../where-the-time-goes.md).

**How it shows.** At the crowd's peak, records waited 28 s to be accepted while no hub kept them waiting, and the units' machines were half idle.

**Cause.** Units are dealt to machines by their number, and were dealt to threads by it too. With ten machines and two threads, each machine's units were all even or all odd.
A unit checks 21 signatures for each acknowledgment, so the one thread needed about 1.7 cores. The fault is as old as lean units, so every earlier figure of the crowd on separate machines had it.

**Fix.** Threads are dealt in turn, and there is one for each core, from two to eight. This changes the load generator alone, and so is no gain of the product's.

**Test.** `LeanUnitsTest`.
