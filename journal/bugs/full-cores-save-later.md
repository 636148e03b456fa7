# Twenty cold hubs on full cores saved later than they had

Status: fixed

**Found by** racing `one-machine-peak.json` against 8a1e279f. The slowest records waited 2 to 8 s between `accepted` and `saved`, where they had waited a fifth of one.

**Cause.** Two changes for starved hubs hurt those that were only full. The loop turned to its sockets every 10 ms (cdf0174e), and always served its own units first (f3b8dbb9).
[The races](../order-on-full-cores.md) undid each suspect by itself.

**Fix.** The loop's turns are long, and it does its work as it came until it is 250 ms behind.

**Test.** `WorkOrderTest` has the order. Nothing but a race shows the harm of short turns, since the simulator has no turns and no scheduler.

The collapses of d1146a56 on this file had another cause, the [dials on platform threads](../where-a-starved-record-waits.md) that 688961e9 took back.
