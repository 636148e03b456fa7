# A stocktake stops a depot's mirror for good

Status: open

**Found by** the script `stocktake-stops-mirror-for-good`.

**How it shows.** In a cluster of 900 units, a depot mirrored the roads and its own 5,000 items, and then imported a count of each item. No renewal succeeded after that, at idle hubs. The mirror missed a closure, so an override with no link went over the closed road. The sheet of 80 kB also took 270 MB at each hub.

**Cause.** `CountBasis.of` lists every log that has any record, so each row is 38 kB, and each read of its key must decode it and find 900 logs. `MirrorScope` reads each key twice. A peer's `Confirmer` spends about 4.5 s of a core on a request within `EditionMaker.WAIT`, even if it has nothing else to do, and the next try starts from nothing. So any scope that costs more can never be confirmed.

**Test.** `ConfirmingTest.idleHubsConfirmOneCostlyRequestWithinThreeTries` is expected to fail. It shows the limit on a request. The size of a count has no test.
