# Attachments take the room of the other side of a partition

**Found by** the script `split-with-films-fills-disks`, which tested the fix of [a healed partition that fills every disk](healed-split-fills-every-disk.md).

**How it shows.** Two hubs save films until they refuse them, while the third is cut off and accepts records. After the heal those records fill the two, and another unit cannot save a closure.

**Cause.** The room kept back grew only with the logs. Shares left it free, but added nothing to it.

**Fix.** `ShareTaker` reports each share that counts toward its unit's limit, and `PeerRoom` counts it as it does records while the peer is away. So it lasts through a restart, and ends once this hub holds what the peer returns with. A second count in `ShareRoom` was rejected on paper, since it would need its own note and cannot see when the records have come.

**Test.** `SharedRoomTest.newSharesKeepRoomBackWhileAHubIsAway` and `ShareRoomTest`. The simulator missed it because its shares take no room on the disk of the records.

**Cost.** At first [repairs kept room back too](refill-keeps-room-back.md). Shares stored in the 4 s before a silent peer counts as away keep none back.
