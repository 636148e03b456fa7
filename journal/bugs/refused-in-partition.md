# In three scenarios, cut-off hubs do not accept writes in time

Status: open

**Found by** the history checker, as `refused_in_partition` in `twelve-lost.json`, `island-lost.json` and `eclipse.json`.

**How it shows.** A record stays only in its outbox though a hub has been in reach for 10 s. On 0.4.0 the three had 3, 43 and 1 violations, on busy cores. The first two passed with more CPU. [A later build](../scenarios-for-0.4.md) failed too.

**Cause.** Not traced. [A unit that leaves its hub](unit-leaves-the-hub-that-accepts.md) gives the same violation. [An earlier fix](overloaded-island-refuses-writes.md) may have made `island-lost.json` worse.

**Test.** None in the repository.
