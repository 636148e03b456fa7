# Late encryption leaves a queued count in doubt

Status: fixed

**Found by** a tester, with the script `queued-count-doubted-after-late-encryption`.

**How it shows.** A unit is killed after a cut-off hub got its records, and before it hears so. It counts from that hub's proof. The other hubs protect a kind, so the unit sends them copies.
The sum is right, but in doubt as `lacked_records` until the first hub is back.

**Cause.** The count's `covers` names a root of the plain log, which the other hubs lack.

**Fix.** `CoveredEnds` puts the new log's root in the count's copy. That had been turned down because the copy would differ from an original that some hub may hold. It does no harm: beside its original the copy is spare, and a count that covers a copy has seen the original too.
A rule that finds the entry by a copy's origin was the other idea. It could not work once origins are masked.

**Test.** `AwayUnitTest.aQueuedCountOfReplacedRecordsIsNotInDoubt`.
