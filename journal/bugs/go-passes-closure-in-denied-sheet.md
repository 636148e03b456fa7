# A go passes an imported closure whose sheet record is denied

Status: open

**Found by** a tester's script, `go-passes-closure-in-denied-sheet`, which tried [the rule on denied reports](go-passes-closure-of-away-unit.md).

**How it shows.** A unit that was away imports a closure, or issues stock by a ledger. Its new grant allows the rows, and not the sheet record. A decision is a go, and does not list them.

**Cause.** The rows are void, and Overruled lists only denied ones. A fix must widen that query in the merge, the index and the JavaScript checker, and has not been tried.

**Design, not tried.** Version 2 of Overruled should treat a row as denied if the sheet record that would make it count is denied. Rows of an import that has no sheet record must stay out, or an abandoned import would stop goes.

**Test.** `UnheardUnitsTest.soDoesAClosureWhoseSheetRecordIsDenied`, which is expected to fail.
