# Inventories fill a narrow link between regions

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** With 256 kbit/s between two regions and 30 kbit/s of records, no record crossed, and all hubs
stayed `provisional`.

**Cause.** Reports were spaced by the median peer and by the queue on the receiver's own downlink. A queue on
only some paths spaced nothing, and reports go before records and are never dropped.

**Fix.** The transport measures, for each path, how long a control message waits: to leave, and in queues that
the clearest path does not have. Heavy loss counts as a wait. `InventorySchedule` spaces reports by that, and
never sends them faster than they leave. A first version also counted the queue that all paths share, took a
longer way round for a full link, and failed the `longer-path` latency gate (1,089 and 1,065 ms against 1,060).

**Test.** `DamagedLinksTest.reportsLeaveRoomForRecordsBetweenTwoRegions`: 58% of reads were proved before, and
all after, with a p99 of 1.2 s. The script exits with 0.

**Cost.** Across a full or very lossy path, a fresh read may wait up to 2.5 s longer.
