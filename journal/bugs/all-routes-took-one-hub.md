# Every route went through the same open hub

Status: fixed

**Found by** `behind-nat.json` on simulated hubs with 0.3 of a core. One open hub lagged 1.5 s, and the other 0.1 s.

**Cause.** A hub took the first offer, and the same neighbour answers first for all.

**Fix.** Until a route is in use, one as short replaces it by a lot that both ends draw alike.

**Test.** `RoutesTest.routesAreSpreadOverTheNeighboursWhicheverOffersFirst`.
