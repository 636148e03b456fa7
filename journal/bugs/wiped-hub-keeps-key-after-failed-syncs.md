# A hub whose syncs had failed kept an erased key

**Found by** `muster sim --seeds 9300468 --erasing --granting --attaching`, one of 3,200 seeds. It has not been seen on real processes.

**How it showed.** A hub was done with its orders, and what a power cut would leave still had an erased record's key.

**Cause.** A refused batch had left the key past the end of its segment. The wipe cut that off, and the sync of the cut failed.
The file now read as short, so the next try cut nothing and its sync succeeded. The disk still had the long file.
The first guess, that the key lay past the synced end of the store, was wrong.

**Fix.** A segment that already has the right length gets one more byte and is cut again. That needs no memory of the failure, so it holds across a restart, and also for the cut of a torn tail.

A review found that this byte could stall a wipe on a full disk. Leaving it out there was tried, and kept the key after a failed cut and a restart.
So the byte now comes out of the hub's reserve. If that is used up, the order is not done until there is room.

Zeroing the bytes before the cut was rejected on paper. They may lie in the very sector that refused the batch, and the cut would then never come.

**Test.** `KeyWipeTest.aRefusedBatchIsCutOffAgainIfTheSyncOfThatCutFailed`, `aCutThatFailedBeforeARestartIsMadeAgainOnAFullDisk`, `aSegmentWithNoKeyToWipeNeedsNoRoom`, and the seed.

**Cost.** A write of one byte for each segment that a wipe searches. So the first order changes the time of every segment, and a backup by file times copies them once more.
