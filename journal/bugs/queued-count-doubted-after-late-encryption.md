# Late encryption leaves a queued count in doubt

Status: open

**Found by** a tester, with the script `queued-count-doubted-after-late-encryption`.

**How it shows.** A unit is killed after a cut-off hub got its records, and before it hears so. It counts from that hub's proof. The other hubs protect a kind, so the unit sends them copies.
The sum is right, but in doubt as `lacked_records` until the first hub is back.

**Cause.** The count's `covers` names a root of the plain log, which the other hubs lack.

**No fix has been tried.** Putting the new log's root in the count's copy would make it differ from an original that some hub may hold. The likelier fix is in `ListedEntries` and the JavaScript checker:
an entry is held if the record at its last position is a copy whose origin has that root.

**Test.** `AwayUnitTest.aQueuedCountOfReplacedRecordsIsNotInDoubt`, which is expected to fail.
