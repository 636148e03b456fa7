# `append` exits with 1 after it has saved its records

Status: fixed

Found by the independent test of clients at f41f734.

**How it showed.** With standard output on a full disk, `append` saved its record and exited with 1. A job that
retried made one delivery of 500 sum to 1,000.

**Cause.** `Main` turned exit code 0 into 1 for every command whose output was lost. That is right only for a
read.

**Fix.** Every command that writes records keeps its exit code, and reports the lost output on standard error.

**Test.** `WriteCommandsTest.anAppendWhoseOutputIsLostStillSaysThatItSaved`. It fails without the fix. The
script exits with 0.

**Cost.** None.
