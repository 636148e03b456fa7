# An overloaded island did not accept writes

**How it showed.** `island-lost.json`, with `--crashes 4 --liars 0` on real processes that were short of CPU, failed with `refused_in_partition`.
A record of the busiest unit was due at second 20, and no hub of its island had accepted it by second 42. Nothing was lost.

**Cause.** A hub takes records only as fast as its peers can store them. It made an exception when it reached fewer than `W` hubs. This island had
exactly `W`, so it could save, and it held units back as a whole cluster would. Promise 5 is for every hub that is cut off.

**Fix.** A hub that reaches fewer than `R` hubs holds a unit back for at most 4 s. Then it accepts the records, and pushes them when there is room.

**Cost.** Those records are saved later than if the unit had kept them. In a simulated island of four hubs with 0.6 Mbit/s uplinks,
acknowledgment went from 4.9 / 25 s to 5.3 / 32 s (p50 / p99, one seed).

**What is left.** A side with `R` hubs is not cut off, and still holds units back in an overload. The history checker would count that as a refusal too.

**Test.** `DamagedLinksTest.anIslandThatSavesTooSlowlyStillAcceptsEveryRecord`.

**Not all of it.** That mends the simulated case. On an overloaded machine, [two real runs](../scenarios-for-0.4.md) still failed in this way.

**Replaced.** This fix was suspected of making those runs worse, and its rule is gone. It timed each connection, so a unit that moved began its wait again.
[The rule that replaced it](../accepting-and-pushing.md) also accepts late, so it keeps the cost above. No real run compared this fix alone with the build before it.
