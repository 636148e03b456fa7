# On sixty machines, a hub returns slowly and the crowd falls behind

Status: open

**Found by** one run each of `peak.json` and `crowd.json`, on build 2c1e6b0a. [The figures](../where-the-time-goes.md#after-the-changes) are beside those of 8a1e279f. Nothing was lost, and no answer was wrong.

**The return.** `h0` was down for 30 s at the peak, and took 152 s to catch up, where 8a1e279f took 27. From second 236 until the load ended it stayed 215,000 to 330,000 records behind, and went on pulling.
It received 37 to 39 MB a second, which fills its link, and stored 14,000 to 20,000 records. That is over twice their size. Under 1% of the bytes were counted as repeats, and its lag was mostly under 10 ms.

So pulled records cost double, perhaps as short runs that each bring a head and a proof, or as answers that are thrown away. It is not traced. The suspects are the changes to pulls between those builds:
9707a728 deleted `PullPace` and `RecentlyServed`, 47d7c5f3 deleted `RepairGrace`, and 4c92e84d changed the length of pulled runs. The gate's small `rejoin` passes.

**The crowd.** The three hubs with the most units fell behind and kept those units. `u0` had no save for 92 s, and 7% of reads were not `complete`. A tenth of the hubs lost over a quarter of their cores to their hosts.
`h0` was slow to prove from second 10, at a sixth of the load. Whether the [longer rounds of checks](../checks-in-a-crowd.md) had a part in that is unknown.

**Test.** None yet. Try `rejoin-peak.json` in the simulator on both builds first.
