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

## A second round

Seeds 44, 63, 65, 98 and 102 still failed. The checker counts only records that are due 10 s before the partition ends, so we also measured the longest that any record waited to be accepted.
In four seeds that was 11 to 17 s. Traces of single units showed three causes.

- The 3 s left out what the hub itself was holding, which could be 2 MB, or 5 s more of the busiest unit.
- Packets that wait for full cores look as if they had waited in the downlink. For a full downlink the ration has no bound, so it held a unit 9 s behind.
- A unit that moved filled the new hub's whole credit with records that the last hub had accepted. A hub takes batches in order, so new records waited behind those, and so did the other units'.

**Fix.** The 3 s count what is held, and apply whenever the cores have lately been full. After a move, a unit has no more of such older records unanswered than the new hub has answered so far, and 32 kB.
While answers take over a second, it has only the 32 kB, and new records get the rest.

| Tried, on seeds 2, 3, 63 and 65 | The longest wait, s: mean; worst |
|---|---|
| Before | 13.3; 17.1 |
| No ration at all | 7.8; 8.9 |
| A hub takes no peers' records while a sync is 0.5 s late | 12.3; 16.5 |
| New records get 15 parts of a link to the older ones' 1, and not 3 | 9.2; 10.5 |
| That, and the 3 s count what is held | 10.2; 19.3 |
| That, and they apply for 5 s after full cores | 7.4; 8.7 |
| That, and no peers' records while a sync is late | 5.9; 7.1 |
| **The fix** | 7.3; 8.7 |

Four seeds rank these only roughly. We kept the ration, since it is what keeps saving alive in a surge. We did not keep the refusal of peers' records: a hub with a disk that is always slow would never catch up,
and at 1 s it gained nothing in eight seeds.

| 100 new seeds, 1001 to 1100 | Broke the promise | With a wait over 10 s | The longest wait, s: median; worst |
|---|---|---|---|
| Before | 7 | 33 | 8.8; 22.1 |
| The fix | 3 | 8 | 7.7; 14.8 |

As many records were saved, 32,400 against 32,000 in a run. The five old seeds pass, but any change of timing draws a run anew, so that shows little. Nothing of this round has run on real machines.

**Open.** Seeds 1017, 1052 and 1071 break the promise. In each, the unit's own pacer takes the queue for its hub's cores for a full uplink, and sends less than the unit writes, down to 25 kB/s.
Then the hub has more than its core can index, its syncs take 3 to 7 s, and each accepts one credit of 2 MB. Not tried: to tell the pacer how much of the queue is the hub's.
A full downlink still holds a heavy unit for as long as the overload lasts, unless too few hubs are in reach for a proof.

**Test.** `BacklogRationTest`, and in `StarvedHubsTest`, `hubsThatLagKeepNoUnitsRecordsInItsOutboxForLong` and `overloadedHubsGoOnAcceptingInAPartition`. Its `theyAcceptEveryUnitsRecordsInTime` is expected to fail.
