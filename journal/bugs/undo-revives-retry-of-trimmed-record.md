# An undo takes an app's retry for the last word of a key

Status: fixed

Found as a lead by the independent test of the fixes to units and imports at 7272d48.

**How it showed.** In a test: an app reports `open`, that record is trimmed, and the app reports `closed` and then retries the
first. The undo of a later sheet brought back `open`.

**Cause.** `RestoredReports` knew a repeat only if it had seen the first use.

**Fix.** It asks the table of used ids, which outlasts the records. That table lacks what another copy of the unit wrote, so
after a restore a last word that has a request id needs `--hub`.

**Test.** `PartOfTheLogTest.aRetryOfATrimmedRecordIsNotTheLastWord` and `whatMayBeARetryOfASkippedRecordIsNotBroughtBack`. Both
were seen to fail without the fix.

**Cost.** At a restored unit, more undos ask for `--hub`.
