# After a carry, undoing a correction loses the report that the first sheet hid

Status: fixed

Kind: Wrong. **Found by** an independent test of clients, on real processes, at bb20bcd4.

**How it showed.** u0 closes two roads, imports a sheet, and replaces it. The cut-off falls between the two imports, and the new unit undoes the second. One road had no value and no doubt. The other,
which u1 called open, was no longer contested, and was a go.

**Cause.** An undo looked into earlier holders' logs only for rows of the same import.

**Fix.** `InheritedReports` reads the logs of a name as one, whenever the unit takes back or has taken back rows in an earlier one. It says again the last report that is no such row, if those hide it.

**Cost.** Such an undo asks for `--hub`, unless the new unit has a report of its own on each key.

**Test.** `CarriedImportsTest.theUndoOfACarriedCorrectionBringsBackWhatItsFirstVersionHid`, which failed at four of its five cut-offs. The tester's script is right.
