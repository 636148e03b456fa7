# A carry past a gap made half of an import count

**Found by.** A tester, with the script `sums/gap-carry-counts-half-an-import`.

**How it showed.** A ledger of 100 and 500 gave 500, complete and with no doubt.

**Cause.** `carry UNITDIR` copied a sheet record whose first rows were in the gap.

**Fix.** `MisleadingCopies` counts the rows of its parts, among the copies and in the saved log. If any is lacking, the sheet record is left
out and named, so the last whole version counts.

**Test.** `CarryTest.aSheetIsWrittenAgainOnlyWithAllOfItsRows`.

**Cost.** A carry that has a sheet record reads the whole saved log at a hub, and keeps the id of each row in memory.
