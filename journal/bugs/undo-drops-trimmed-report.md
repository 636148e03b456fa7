# An undo drops the earlier report if the outbox no longer has it

Status: fixed

**Found by** a reading of the code in the independent test of imports at f41f734.

**How it showed.** Read in the code.

**Cause.** A key with no earlier record in the outbox was taken to have had none.

**Fix.** If a key's earlier word may lie in a part of the log that cannot be seen, the command asks for `--hub`.

**Test.** `ImportHistoryTest.aRestoredUnitTakesBackRowsWhoseFirstUseItNeverSaw` shows it for a hole. No test trims
an outbox.
