# At an old frontier, one hub answered what another refused

**Found by** a tester's script, `old-frontier-answered-only-when-warm`.

**How it showed.** A count `--at` an earlier proof named a field that only later records had. A hub that had made the kind's columns answered, and one that had not refused.

**Cause.** `FieldScan.readTable` took the names of all columns, whatever the frontier.

**Fix.** A column vouches for a field only if a row within the frontier has a cell in it. Otherwise the records are read, as at a hub with no columns.

**Test.** `QuestionsTest.aFieldThatOnlyLaterRecordsHaveIsUnknownAtAnEarlierFrontier`.

**Cost.** A question with no match reads records until it meets its field, if that field only ever holds objects, lists or null.
