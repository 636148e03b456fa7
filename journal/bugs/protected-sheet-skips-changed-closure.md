# A protected sheet asks about a row that has plainly changed

Status: fixed

**Found by** a tester's script, `protected-sheet-skips-changed-closure`. Release 0.4.0 does not have it.

**How it showed.** A unit imported a sheet of a protected kind, and then reported R12 open. The row was changed to closed. The import called it unchanged, and `--older skip` dropped it.

**Cause.** A unit cannot read its earlier protected rows, and the [check for unchanged rows](unchanged-undated-row-reopens-resolved-road.md) took them all to be the same.

**Fixed.** A row that cannot be compared is never skipped. And the cause was half a wrong guess: the outbox keeps each record's key.
So `KeptOpener` opens the earlier rows and the later reports of an erasable kind, and of a sealed one that the unit may read. Rows from before the protection are compared too. Nothing new is stored.

**Open.** A unit that may not read a sealed kind still asks for `--older keep`, if it has reported on the key outside the sheet since the last version. So does one whose outbox has dropped the encrypted row.

No fix keeps the seal. If the unit could tell whether a row has changed, its thief could import each likely value in a copy of the folder, and see which is unchanged.
A keyed hash in each row's name would do just that, also after an erasure, and a `set` row often has one of a few states. A question costs less than that leak.

**Tests.** `ImportedReportsTest.aRowThatCannotBeComparedIsNeverSkipped`, `ProtectedImportsTest.aChangedRowReplacesALaterReportOnlyIfAccepted` and `AwayUnitTest.aChangedRowReplacesALaterReportIfAcceptedAndAnUnchangedOneIsSkipped`.

**Cost.** An import of a protected `set` sheet decrypts its earlier rows.

## Since 0.5

The question is now a line in the list of changes, and `--accept` answers it. The proof above still holds, so this is a limit and no fault.
A unit that can read the kind now [asks about that very row too](new-column-reopens-road.md), as `alsoAtAUnitThatMayNotReadTheKind` and the test above it show.
