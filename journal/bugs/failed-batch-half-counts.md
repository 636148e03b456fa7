# Part of an append that failed with an `Error` counts

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** The next append ended the frames that were left.

**Cause.** The undo ran only for exceptions.

**Fix.** It runs in a `finally` unless the append ended.

**Test.** `OutboxTest.anErrorFromTheSourceLeavesNothingForTheNextAppendToEnd`. It was seen to fail at f41f734.
The script exits with 0.

**Cost.** None.
