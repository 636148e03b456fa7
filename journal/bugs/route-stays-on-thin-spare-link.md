# A route stays on a thin spare link after a wide one has healed

Status: fixed

A lead from an independent test of links, reproduced in the timed simulator.

**How it showed.** A save needed a hub with no direct link. Its route crossed a spare link of 32 kbit/s while the wide one was down. Two minutes after
the heal, saves still took 2 to 8 s, where the wide route gives 0.4.

**Cause.** A route was kept for as long as any inventory came along it.

**Fix.** After 10 s with a queue, a hub asks for offers again, and takes a route that has no link in common with its own. Behind a single full link there is none,
so nothing changes there. The other end follows, if it has a queue too.

**Tried first.** Each end chose by itself. A queue is timed there and back, so the end that had moved saw the other's queue, and moved back. One run of six ended on the wide route.

**What is left.** A thin route with a queue under 150 ms is kept, and saves on it take about 1 s. So is a thin direct link, [until its echoes take 15 s](useless-link-never-routed-around.md).
At 16 kbit/s saves still took 5 to 9 s for about a minute after both routes had moved.

**Cost.** A lying neighbour can offer a false route in place of a full one, as it always could in place of a broken one.

**Test.** `DamagedLinksTest.aRouteLeavesAFullSpareLinkOnceAWideOneHasHealed`. All three cases fail without the fix. It was not run on real hubs.
