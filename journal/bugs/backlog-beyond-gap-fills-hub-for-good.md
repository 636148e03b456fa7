# A backlog beyond a gap fills a hub for good

Status: the hub no longer fills. That such a backlog is on disk twice is open

**Found by** a tester's script, `backlog-beyond-gap-fills-hub-for-good`.

**How it showed.** A cut-off hub accepted 350 MB from a unit whose earlier 280 MB it lacked. After the heal its disk filled and it stayed `provisional`, while its peers' equal disks were 30% free.

**Cause.** [Runs beyond a gap](../beyond-a-gap.md) are written again when they join their log, and no room was kept for that. The unit also sent the 256 MiB that it still had of the gap, which could not close it, and so were written twice too.

**Fix.** A hub keeps back as much room as waits beyond gaps, from records, attachments and columns alike. A unit fills a gap only if it has the gap's first record. After a forced change of hubs it still sends what it has, which may be the only copy.

| To store it once | Why not |
|---|---|
| Give the first copy's space back | It lies inside a batch's table, which has one checksum |
| Have the log point at the first copy | Scrubbing, mending in place and erasing keys all expect a record as a block at its own address. It needs a new version of the segments |
| Keep the runs in files of their own, and delete those once no chain is left | The likeliest. Each commit would sync such a file first, orders to erase would have to search it for keys, and chains need a new version. The room would still be taken twice while the runs join |
| Give the runs segments of their own, and delete those | A replay could not tell such a hole from lost records |

None was built.

**Cost.** A hub with a gap refuses a heavy unit sooner. The rest waits in the unit's outbox.

**Test.** `SharedRoomTest.aBacklogBeyondAGapLeavesRoomToJoinItsLog` and `aUnitSendsNoOldRecordsThatCannotCloseTheGap`. `aBacklogBeyondAGapTakesItsRoomOnce` is expected to fail.
