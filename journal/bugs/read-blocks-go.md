# `--read` of a forbidden kind turns a go into a no-go

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** Nothing was read at all.

**Cause.** Any refusal made the whole decision unread.

**Fix.** Such a key is left out of the decision's `read`, and the command says so.

**Test.** `OwnRecordsTest.aKeyThatTheTokenMayNotReadBlocksNothingIfItIsOnlyForTheRecord`. It fails without
the fix. The script exits with 0.

**Cost.** None.
