# When a partition heals, the units of a thin side wait 30 s

Status: open

**Found by** `two-provinces.json` [on sixty machines](../past-the-limit-on-sixty-machines.md), as a stall from second 192. The judge allows 9.7 s. It was 30.6 and 30.0 s in two runs of our builds, and 26.6 s in one of 0.5.0. Nothing was lost.

**Cause.** Twelve hubs with thin uplinks are cut off for 14 s, and copy about 30,000 records among themselves. Those are short stretches of many logs, which several hubs list, so they are left to pulls.
The other 47 hubs then all fetch them through the twelve thin uplinks. [The trace](../relays-that-are-behind.md) has the rates.

**Not tried.** To push those records again, with relays, would take each of the twelve about 1.3 MB.

**Test.** None yet.
