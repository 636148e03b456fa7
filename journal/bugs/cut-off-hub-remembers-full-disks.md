# A cut-off hub remembers disks that are no longer full

**Found by** the script `service/cut-off-hub-remembers-full-disks`, on release 0.4.0.

**How it shows.** The disks fill and are enlarged. A hub that later restarts while cut off refuses the unit again, until it reaches its peers.

**Cause.** `SharedRoom.save` stores the peers' room when logs grow, but not when room does. A start reads the old figures.

**Fix.** The note is also written when any peer's room has changed by a 32nd. The same mistake kept the old room of a peer whose link had given way to a route, over which room is not told. That is now forgotten after 5 s.

**Test.** `SharedRoomTest.aCutOffHubRemembersThatTheDisksWereEnlarged` and `whatHubsToldOverLinksThatAreGoneHoldsNobodyBack`.

**Cost.** A few more small writes.
