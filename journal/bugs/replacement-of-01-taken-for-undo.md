# A replacement that 0.1 made is taken for an undo, and the command's advice doubles the sum

Status: fixed

Kind: Wrong. **Found by** an independent test of imports, on real processes, at d230d364.

**How it showed.** 0.1 replaces a sheet, and the unit is restored from before that. The next correction is told to replace an undo that never was, and
the sum is 250 for 130.

**Cause.** A successor was known only by the end of its id, which 0.1 did not give.

**Fix.** 0.1 had no `--undo`, and wrote the new rows just before the opposites. Its opposites have no blob and supersede nothing, so the import that
ends where they start is the successor.

**Under `set` and `log`** such a replacement has the form of an import and then an undo of 0.2, and was at first still taken for those. On real processes, a key that the correction had dropped kept its value.
Rows with no `--time` got the very millisecond of the record that follows them, so they are now known as the successor. For others the log cannot tell: the id is a hash of cells that it does not have.
Replacing that undo is then refused, with both ways on: `--replaces` for the import before it, or `--separate`.

**Test.** `PartOfTheLogTest.aReplacementThatTheFirstReleaseMadeIsKnownFromTheLog`. `soIsOneOfReportsThatHadNoTimes` and `ifTheyHadTimesTheUserSaysWhetherItWasAnUndo` failed before their fix, and both cases
are right on real processes of 0.1 and this release.
