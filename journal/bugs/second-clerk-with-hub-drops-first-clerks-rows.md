# With --hub, a second clerk dropped the first one's row

**Found by** a review of 0.4.1, with the script of this name.

**How it showed.** Two clerks each added a row to their copy of one ledger. The second import replaced the first, so an issue of 200 was gone, with no doubt. With no `--hub` the versions were rivals, and in doubt.

**Cause.** Only a file that was exactly an earlier version was refused. A stale copy with one new row passed for a correction.

**Fix.** A version that drops a row gets [the list of changes](../accepting-changes.md), which names the row, its writer and the sums. So does one that takes a named row back to an earlier amount, and under `set`, one that takes another unit's change back.

**Test.** `ClerksModelTest`, and `ImportTest.anotherUnitReplacesAndUndoesASheetThatAHubShowsIt`.
