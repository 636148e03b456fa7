# A cut-off hub remembers disks that are no longer full

Status: open

**Found by** the script `service/cut-off-hub-remembers-full-disks`, on release 0.4.0.

**How it shows.** The disks fill and are enlarged. A hub that later restarts while cut off refuses the unit again, until it reaches its peers.

**Cause.** `SharedRoom.save` stores the peers' room when logs grow, but not when room does. A start reads the old figures.

**Test.** None in the repository.
