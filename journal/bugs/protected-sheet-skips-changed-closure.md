# A protected sheet asks about a row that has plainly changed

Status: open

**Found by** a tester's script, `protected-sheet-skips-changed-closure`, which still fails. Release 0.4.0 does not have it.

**How it showed.** A unit imported a sheet of a protected kind, and then reported R12 open. The row was changed to closed. The import called it unchanged, and `--older skip` dropped it.

**Cause.** A unit cannot read its earlier protected rows, and the [check for unchanged rows](unchanged-undated-row-reopens-resolved-road.md) took them all to be the same.

**Fixed.** The wrong answer. A row that cannot be compared is never skipped. The import says why, and asks for `--older keep`.

**Open.** That refusal is needless, since the row had changed. It comes only if the same unit has reported on the key outside the sheet since the last version.
Each row could carry a keyed hash of its value, as the names of protected `log` rows do. That was not tried. Whoever stole the unit could test guesses against it, even after an erasure.

**Tests.** `ImportedReportsTest.aRowThatCannotBeComparedIsNeverSkipped`. `ProtectedImportsTest.aChangedRowReplacesALaterReportUnasked` is expected to fail.
