# Two lying hubs keep a unit from its sound third

Status: fixed

Found by `eclipse.json` on 60 machines, and again in the timed simulator.

**How it showed.** `refused_in_partition`: no hub accepted a record of `u45` for over 20 s, with a sound hub in its reach.

**Cause.** How long a unit waited for a hub followed from what hubs had told or taught it, and carried over from one bad hub to the next. We did not trace which of those
ways this run took. `BadHubsTest` has each.

**Fix.** The wait now [rests on the other hubs](../unit-failover.md#whose-word-a-unit-waits-on).
