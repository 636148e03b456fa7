# At an old frontier, one hub answers what another refuses

Status: open

**Found by** a tester's script, `old-frontier-answered-only-when-warm`.

**How it shows.** A count `--at` an earlier proof names a field that only later records have. A hub that has made the kind's columns answers, and one that has not refuses.

**Cause.** `FieldScan.readTable` takes the names of all columns, whatever the frontier.

**What is left to do.** Take a name from the table only if a row within the frontier has a cell for it, and otherwise read the records.

**Test.** `QuestionsTest.aFieldThatOnlyLaterRecordsHaveIsUnknownAtAnEarlierFrontier`, which is expected to fail.
