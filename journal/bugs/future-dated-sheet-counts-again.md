# A sheet whose file time is ahead of the clock is a new report at every run

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** Importing the same rows again changes nothing, unless the file was saved later (`docs/reference/importing.md`).

**How it showed.** An untouched sheet was run a second time, and reopened a road that the unit had since reported closed,
with exit code 0 and no doubt. Its file time was five hours ahead, as a ZIP archive or a FAT stick from a zone further east
gives. It showed in three runs of three, the control passed, and 0.2 leaves the road closed.

**Cause.** `Sheet.savedMillis` clamps the file's time to the present, so each run sees a later saving. `isNewerThan` holds,
`occasion` gives a new id, and `LaterReports` finds no later report.

**Steps.** Use one hub, and import at `u0` with `--kind road --op set --key key --value value`.

1. Write `roads.csv` with the row `R1,open`, run `touch -d '+5 hours'` on it, and import it.
2. Append `{"kind":"road","key":"R1","op":"set","value":"closed"}` at `u0`.
3. Run the same import again. A fresh query gives `open`.

The control dates the file five hours back.

**Fix.** The entry keeps the file's own time, and a file that still has it is not new.
`ImportHistoryTest.aFileThatIsDatedAheadIsNoNewReportWhenItIsRunAgain` shows it.
