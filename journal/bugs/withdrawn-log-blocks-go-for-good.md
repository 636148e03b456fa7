# A withdrawn `log` entry stops every go on its key

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** Nothing could end it.

**Cause.** Any `log` row failed a requirement.

**Fix.** Decisions of version 3 pass over a log whose entries are all superseded, if it fits the 100 rows that
they read.

**Test.** `OwnRecordsTest.aWithdrawnLogEntryAndAReversedTakeBlockNothing`. It fails without the fix. The
script exits with 0.

**Cost.** None.
