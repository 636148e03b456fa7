# An append hid that the backlog which it sent was denied

**Found by.** A tester, with the script `append-hides-denied-backlog`.

**How it showed.** A closure was queued, the grant was narrowed, and the next `append` and `flush` both exited with 0.

**Cause.** Each command looked for denials only among the records that it waited for.

**Fix.** The unit notes how many denials a command has failed for. Any writing command names newer ones, and `flush` exits with 1 for them,
once. The append itself still exits with 0, since a failure would invite a resend of records that count.

**Test.** `DeniedBacklogTest.theAppendThatSendsThemSaysSoAndTheNextFlushFailsOnce`.

**Cost.** One more small file.
