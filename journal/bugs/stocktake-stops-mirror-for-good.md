# A stocktake stops a depot's mirror for good

Status: the mirror is renewed. The size of a count is open

**Found by** the script `stocktake-stops-mirror-for-good`.

**How it shows.** In a cluster of 900 units, a depot mirrored the roads and its own 5,000 items, and then imported a count of each item. No renewal succeeded after that, at idle hubs. The mirror missed a closure, so an override with no link went over the closed road. The sheet of 80 kB also took 270 MB at each hub.

**Cause.** `CountBasis.of` lists every log that has any record, so each row is 38 kB, and each read of its key must decode it and find 900 logs. `MirrorScope` reads each key twice. A peer's `Confirmer` spent about 4.5 s of a core on a request within `EditionMaker.WAIT`, even if it had nothing else to do, and the next try started from nothing. So any scope that cost more could never be confirmed.

**Fix.** [A hub waits while its peers work](../ending-long-confirmations.md), for up to ten minutes. That is about 150 s of a core for one edition.

**Cost.** See that page.

**Test.** `ConfirmingTest.idleHubsConfirmOneCostlyRequestWithinThreeTries`, `longRequestsAllEndWhileOtherHubsAreAtWork` and `aLongWaitEndsOnceNoHubCanBeAtWork`, in virtual time. The script is right.

## The size of a count

Each count still lists every log. To list only the logs that wrote its key, the counter would need a proved history of each key, and a sheet's proof has none. To list them once for a whole sheet needs a new version of the records.
`CounterTest.aCountDoesNotGrowWithUnitsThatNeverWroteItsKey` is expected to fail.
