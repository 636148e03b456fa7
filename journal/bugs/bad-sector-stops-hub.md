# One bad sector under a few records takes a hub out for good

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** The hub fetched good copies, and then refused all writes, also after a restart.

**Cause.** To write part of a 4 KiB page the kernel must read it. Each write of a good copy failed, and every
later batch waited behind it. `tree` was written in the same way. A replay also read each batch whole, so a bad
sector among its records lost its table too.

**Fix.** `BadSectors.write` turns a sector that cannot be read into zeros when it is in the way of a write, and
it is rot from then on. A replay reads the table alone if the batch fails. See [bad sectors](../bad-sectors.md).

**Test.** `BadSectorTest.anyOneSectorOfAnyFileIsMendedWhileTheStoreRuns`, which spoils each sector of each file
in turn, and `aReplayReadsTheTableOfABatchWithABadSectorInItsRecords`. The simulator draws `BAD_SECTOR`. The
script `bad-sector-stops-hub` now exits with 0.

**Cost.** Headers and tables in that sector stay lost, as rotten ones do. A sector that refuses whole writes too
still stops writing, as any failed write does.
