# A sheet whose date was mended still gives a go by its wrong date

Status: fixed

**Found by** an independent test of the fix of [late-sheet-ages-set-key](late-sheet-ages-set-key.md), at dafccfcb. That fix caused it.

**How it showed.** A survey three days old was imported with a recent date by mistake, and again with its true one. `@age<=6h` was a go.

**Cause.** The value was dated by the newest record that agreed with the last, and the second import superseded nothing.

**Fix.** That fix is undone, since a wrong go is worse than the no-go that it ended.

**Test.** `OwnRecordsTest.aReportThatIsSentAgainWithItsTrueDateIsAsOldAsThat`. The undone fix gave a go on such records in its own test.
