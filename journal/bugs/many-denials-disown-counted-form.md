# Many denials disowned a form that counted

**Found by.** A tester, with the script `many-denials-disown-counted-form`.

**How it showed.** After 70 denied road forms, a phone was told that its earlier delivery did not count.

**Cause.** A hub lists only the last 64 ranges of denied records. Anything before those was taken for denied.

**Fix.** `Unit.awaitOutcome` asks the hub for the denials of the log as it was at that record. Judging it at the unit was rejected, since
that would be a second copy of the rules, and needs the bytes of trimmed records.

**Test.** `DeniedBacklogTest.aRecordBeforeTheLatestDenialsIsStillJudged`.

**Cost.** For such a question the hub reads the log up to that record.
