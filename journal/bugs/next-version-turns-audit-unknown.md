# A sheet's next version turned an audit's finding into unknown

Status: fixed

**Found by** a tester's script, `next-version-turns-audit-unknown`.

**How it showed.** A truck went down a closed road by an override, and the audit said no-go. The clerk changed another road's row and imported the list again. The audit then said unknown, and listed the waived closure as missed.

**Cause.** A new version writes unchanged rows again, with their old dates. The review took each for a record that was entered late.

**Fix.** A row is neither late nor missed if the sheet's version of that time had one with its key, date, name, citations and [asked fields](renumbered-or-renamed-sheet-turns-audit-unknown.md), and the sheet does not now have more of them. Protected rows are opened to compare them. A row that has changed still makes the finding unknown, since it may be a correction of what was true then.

**What it cost.** One more pass over a key's rows for each override that has such a row, and a request for the key of each protected `set` row.

**Test.** `AuditModelTest.aSheetsNextVersionsChangeAFindingOnlyIfTheyChangeItsRows`, which failed in all its cases.
