# The ration kept records in the outbox for over ten seconds

Status: open in part

**Found by** the history checker, as `refused_in_partition`, in `two-provinces.json` on sixty machines and in simulated runs of `starved-partition`.

**Causes.** While its cores or its downlink are full, a hub accepts a heavy log only as it sends it on.

- Its units together were assured of their usual part of what it takes in. Among sixty hubs that is about 2%, and holding them to it spares the hub next to nothing.
- Nothing bounded how long the ration kept a record. A unit that was 12 s behind when a partition began could not make that up, though the ration then ended.
- Every unit that returned counted as heavy, however little it wrote or brought.
- Light logs could use up the ration, so a heavy log that was not moving had nothing accepted at all.

**Fix.** The units have at least a quarter. For the sake of the cores, no more than 3 s of a unit's writing is kept back. Returning does not make a log heavy. Each unit has a batch taken every second.

| `starved-partition`, simulated | Seeds that broke the promise |
|---|---|
| Before | 3 of 8 |
| All but the bound of 3 s | 2 of 14 |
| All | 0 of 6, which include all four that had failed. Then 5 of 99 new seeds |

The runs ended a second after the partition. On sixty machines, the first violation of `two-provinces.json` is no longer a refused write, but a failed read.

**Cost.** Five hubs at four times what their cores can take saved 0.80 and 0.81 of the ideal without the bound, and 0.72 and 0.76 with it.

**Open.** Seeds 44, 63, 65, 98 and 102 still fail. They were not traced. In an earlier one, a cold hub had a core for all its threads, and its own units offered more than that could accept.
A full downlink still holds a heavy unit for as long as the overload lasts, unless too few hubs are in reach for a proof.

**Test.** `BacklogRationTest`, and `StarvedHubsTest.hubsThatLagKeepNoUnitsRecordsInItsOutboxForLong`.
