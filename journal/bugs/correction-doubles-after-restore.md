# A restored unit imports a corrected file again, and it counts twice

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** Importing the same rows again changes nothing (`docs/reference/importing.md`).

**How it showed.** A unit was restored and ran `flush`, as the manual says. It then imported the latest version of a sheet,
which it had imported with `--replaces` since the backup. The sum was 240, not 120, in a `complete` answer with no doubt. It
showed in three runs of three, and the control passed. An edited file at the same path, first imported after the backup,
also counted twice with no refusal, in one run.

**Cause.** A correction's id has a suffix, and a plain import's has none. The fix of `import-doubles-sum` finds the first in
the outbox, but here it lies in the hole. `ImportPlan.of` does not ask for `--hub`, though `Reach.hasHole` is true, and
readers raise `imported_twice` only across units.

**Steps.** Use one hub, and import at `u0` with `--kind supply --op add --key key --value value`.

1. Append any record, and copy the unit's folder.
2. Import `first.csv` (`water,100`), and then `second.csv` (`water,120`) with `--replaces` the first.
3. Put the copy in place of the folder, and run `muster flush`.
4. Import `second.csv`. A fresh query gives 240.

In the control, step 2 imports only `second.csv`, with no `--replaces`.

**Fix.** A unit whose outbox has a hole that the book has not seen takes no unknown rows, and takes none back, until it
has read its log with `--hub`. Once is enough. `--separate` got round that, [until it doubled a sum](separate-then-restore-doubles.md).
`ImportHistoryTest.aRestoredUnitReadsItsLogOnceBeforeItImportsAgain` shows it.
