# A restored unit imports a file again and corrects it, and two corrections count

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** A sum never has both versions, and a restored unit asks for `--hub` before it takes an import back
(`docs/reference/importing.md`).

**How it showed.** The sum was 250, which is both corrections, and every command exited with 0. The key is in doubt. It
showed in three runs of three, and the control passed. Doing the very same correction again gave the right sum, but also in
doubt, in one run.

**Cause.** This is `correction-after-restore-counts-both` with a backup that is older than the import. The rows that are
appended again are repeats of rows in the hole. `Withdrawal` takes them for the import itself, since `mayRepeat` leaves out
`add`. Its opposites are repeats too, and the new rows count.

**Steps.** Use one hub, and import at `u0` with `--kind supply --op add --key key --value value`.

1. Append any record, and copy the unit's folder.
2. Import `v100.csv` (`water,100`), and then `v120.csv` (`water,120`) with `--replaces` the first.
3. Put the copy in place of the folder, and run `muster flush`.
4. Import `v100.csv`, and then `v130.csv` (`water,130`) with `--replaces` the first. A fresh query gives 250.

The control does not put the copy back, and the last import is then refused.

**Fix.** A unit whose outbox has a hole that the book has not seen takes no unknown rows, and takes none back, until it
has read its log with `--hub`. Once is enough. `--separate` is the way out for a unit with no token.
`ImportHistoryTest.aRestoredUnitReadsItsLogOnceBeforeItImportsAgain` shows it.
