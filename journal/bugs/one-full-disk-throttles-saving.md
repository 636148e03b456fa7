# One full disk slows the healthy hubs to a few kB a second

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** With one disk of three full, a backlog of 10 MB was let in at the floor of 4 kB a second.

**Cause.** A disk that refuses writes was reported as a standing lag of 600 ms, and with three hubs none was
left out of the pace.

**Fix.** A hub whose disk refuses writes stops its pushes, which leaves it out of the pace however many such
hubs there are. Of three hubs, one may now be the slowest.

**Test.** `DamagedLinksTest.aFullDiskDoesNotSetThePace`: the slowest save took 52 s before, and 1.5 s after. The
script exits with 0.

**Cost.** A hub that has room again pulls what it missed before it takes pushes.
