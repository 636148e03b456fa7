# When a partition heals, the units of a thin side wait 30 s

Status: open in part

**Found by** `two-provinces.json` [on sixty machines](../past-the-limit-on-sixty-machines.md), as a stall from second 192. The judge allows 9.7 s. It was 30.6 and 30.0 s in two runs of our builds, and 26.6 s in one of 0.5.0. Nothing was lost.

**Cause.** Twelve hubs with thin uplinks are cut off for 14 s, and copy about 30,000 records among themselves. Each hub had sent its units' records once, and several hubs listed them, so they were left to pulls.
The other 47 hubs then all fetch them through the twelve thin uplinks. [The trace](../relays-that-are-behind.md) has the rates.

**Fix.** A hub remembers how far it sent each log while it could not save. Once it hears from enough peers that under a third of them hold those records, it pushes them again, once and with relays.

| Simulated: 3 of 14 hubs, on 1 Mbit/s, cut off for 14 s. One seed | Before | After | The judge allows |
|---|---|---|---|
| The longest with no save, s | 15.9 | 5.3 | 5.1 |
| Normal again, s | 33.8 | 18.0 | 10.2 |
| Wire bytes for each of payload | 1.57 | 1.52 | |

**Cost.** Where uplinks are wide, some of those records now come both by push and by pull.

**Open.** Both waits are still over the judge's limits. We did not trace what is left. The side's other hubs still list those records and answer pulls for them, through the same uplinks. The file has not been played again on sixty machines.

**Test.** `ThinSideTest`. Its `theyAreNormalAgainInTime` is expected to fail.
