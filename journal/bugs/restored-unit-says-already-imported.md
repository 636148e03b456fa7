# A restored unit called a file imported that had been undone

**Found by.** A tester, with the script `sums/restored-unit-says-already-imported`.

**How it showed.** The import said "saved" and exited with 0, and its rows were in no sum.

**Cause.** Only the path that writes asked whether the notes might lack imports. The path that writes nothing believed the backup.

**Fix.** `ImportTurn.add` asks too. With `--new-version` it writes the version again.

**Test.** `NamedSheetsTest.aRestoredUnitDoesNotCallImportedWhatItsOtherCopyUndid`.

**Cost.** A restored unit needs `--hub` once even for a file that it has imported.
