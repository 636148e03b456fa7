# A workbook's hidden row is imported unasked

Status: open

**Found by** [a review of the manual's warnings](../warnings-that-look-like-faults.md).

**How it shows.** A tab shows one load of 100, and has a hidden row of 50. The sum is 150, with no question. A row also counts if only a cell that is not imported, such as its waybill, is struck through.

**Cause.** `TabLines` does not read a row's `hidden` flag.

**Why it is not simply refused.** A filter that was left on, and old rows that were hidden to shorten a ledger, are clean work with the same bytes as a row that was hidden to cancel it.

**The fix, not made.** List a row that is hidden when it first comes, unless an active filter covers it. Old rows were imported while they showed, and filtered ones are passed over, so clean work would pay only at the first import of a ledger that has hidden rows already.

**Test.** `OpenImportBugsTest.aHiddenRowIsNotAddedUnasked`, expected to fail.
