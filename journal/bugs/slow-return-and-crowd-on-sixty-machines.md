# On sixty machines, a hub returns slowly and the crowd falls behind

Status: open

**Found by** one run each of `peak.json` and `crowd.json`, on build 2c1e6b0a. [The figures](../where-the-time-goes.md#after-the-changes) are beside those of 8a1e279f. Nothing was lost, and no answer was wrong.

**The return** [is fixed](pulled-runs-dropped-for-want-of-room.md).

**The crowd.** The three hubs with the most units fell behind and kept those units. `u0` had no save for 92 s, and 7% of reads were not `complete`. A tenth of the hubs lost over a quarter of their cores to their hosts.
`h0` was slow to prove from second 10, at a sixth of the load. Whether the [longer rounds of checks](../checks-in-a-crowd.md) had a part in that is unknown.

**Test.** None yet.
