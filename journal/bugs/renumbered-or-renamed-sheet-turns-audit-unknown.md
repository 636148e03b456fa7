# A renumbered or renamed sheet turned an audit's finding into unknown

Status: fixed

**Found by** a tester's script, `renumbered-or-renamed-sheet-turns-audit-unknown`.

**How it showed.** An override knowingly passed a closed road. The clerk then put a row above it in a numbered list, or renamed the sheet. The audit's no-go became unknown, and it listed the closure as missed.

**Cause.** A row was [a repeat](next-version-turns-audit-unknown.md) only if its sheet's name and its whole value were as before. A line's number is part of the value.

**Fix.** Reports are compared by their date, their name and the fields that the override's terms ask for, whichever sheet has them. The audit need not guess which column is a line's number.

**What it cost.** A correction to a column that no term asks for is not listed as missed. A key's rows are read once for each set of fields that overrides ask of it.

**Test.** `AuditModelTest.aRenumberedOrRenamedSheetChangesAFindingOnlyByWhatItsTermsAsk`.
