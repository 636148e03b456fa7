# A hub pushes what its unit fills in to peers that have it

Status: fixed

Found by an independent test of the fixes to hubs and links, at 5864025a. Release 0.2 does it too.

**How it showed.** A hub came back on 256 kbit/s, and its unit filled its gap of 10 MB within seconds. The unit's next record, of 100 bytes, waited from 40 to 150 s
in five rounds, and 3 to 18 s in the others. The peers lacked only that one.

**Cause.** The hub pushed every run that was new to itself, and the new record queued behind them.

**Fix.** A fill is never pushed. If the peers lack it too, nobody lists it, and `BacklogPush` sends it from where they end. Pushing only what the peers do not list was
the other way, but a hub that has just started has heard no inventory, and the fill comes first. In nine rounds on real hubs the first save then took 2 to 13 s, the hub's
start and first links included.

**Test.** `FillTest.peersThatHaveTheRecordsAreNotPushedThem`, seen to fail without the fix. Its first form passed without it, since the simulator delivered the old pushes
after the cut and left no gap.

**Cost.** Where all the peers have the gap, its records leave about a second later.
