# J22: at 200 hubs, 2% of records were unsaved and no proof came in time

Status: not a bug

Recorded in the manual's figures for 0.2.

That run put three or four hubs on each machine of two cores, so each had at most two thirds of a core. The same load took 0.7 of a
core at each of only 60 hubs. The hubs were thus overloaded, and did as promised: records waited in their outboxes, and none was lost.

In the timed simulator, with one core for each of 200 hubs, 8 s of that load had all 6,647 records saved and all 79 reads `complete`, in
0.6 s at the median and 2.4 s at worst. That core was nearly full.

**Not established.** It has not been run again on real hubs. An earlier build passed, perhaps because its inventories slowed down at a
low load, which [was given up](../fresh-reads.md#the-rate-of-inventories) for quicker reads. The README keeps it as a known limit. [J23](j23-ten-thousand-units.md) has the same cause.
