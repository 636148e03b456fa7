# An override that takes from a `set` value blocks the key for good

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** Even with the take reversed and the key resolved, its sum of zero failed each requirement.

**Cause.** Every value of a key is judged, and nothing removes a sum.

**Fix.** Decisions of version 3 pass over a sum of zero if the `set` value is newer than all of it. Passing over
any zero sum would give a go on an old stocktake of an emptied depot.

**Test.** `OwnRecordsTest.aWithdrawnLogEntryAndAReversedTakeBlockNothing`. It fails without the fix. The
script exits with 0.

**Cost.** None.
