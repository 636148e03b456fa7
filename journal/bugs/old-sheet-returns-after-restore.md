# After a restore, running an old `set` import again hides a later report

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** Importing the same rows again changes nothing, and a row that is older than a different report of the unit is
refused (`docs/reference/importing.md`).

**How it showed.** Yesterday's untouched sheet was run again after a restore and `flush`. It exited with 0, and reopened a
road that the unit had closed today. A read of the key raises a doubt, and a read of the kind raises none. It showed in three
runs of three, and the control passed. 0.2 leaves the road closed.

**Cause.** With any gap in the outbox, `ImportPlan.of` gives the sheet an id with its file's time (`mayReturn`). The first
import, made with no gap, had the plain id, so the rows are no repeats. `LaterReports` cannot see into the hole.

**Steps.** Use one hub, and import at `u0` with `--kind road --op set --key key --value value`.

1. Append any record, and copy the unit's folder.
2. Import `roads.csv` (`R1,open`), saved a day ago. Append a `set` of `R1` to `closed`.
3. Put the copy in place of the folder, and run `muster flush`.
4. Import `roads.csv` again. A fresh query gives `open`.

The control does not put the copy back.

**Fix.** A unit whose outbox has a hole that the book has not seen takes no unknown rows, and takes none back, until it
has read its log with `--hub`. Once is enough. `--separate` got round that, [until it doubled a sum](separate-then-restore-doubles.md).
`ImportHistoryTest.aRestoredUnitReadsItsLogOnceBeforeItImportsAgain` shows it.
