# A go passes an imported closure whose sheet record is denied

**Found by** a tester's script, `go-passes-closure-in-denied-sheet`, which tried [the rule on denied reports](go-passes-closure-of-away-unit.md).

**How it shows.** A unit that was away imports a closure, or issues stock by a ledger. Its new grant allows the rows, and not the sheet record. A decision is a go, and does not list them.

**Cause.** The rows are void, and Overruled lists only denied ones.

**Fix.** A go must also hold [if pending records counted](../pending-records.md), which has the cost.

**Test.** `UnheardUnitsTest.soDoesAClosureWhoseSheetRecordIsDenied`, and `PendingRecordsModelTest` for the whole kind.
