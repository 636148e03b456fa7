# An interrupt of one thread closes the outbox for all

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** Every later append failed.

**Cause.** The JDK closes a `FileChannel` when a thread is interrupted inside it, and the undo then failed too.

**Fix.** Files use an asynchronous channel that runs on the caller's thread, which no interrupt closes. That
replaces the code that reopened files. Reopening and syncing again was rejected, since the interrupt can hide
the first sync's error. An append that has begun to write ends as usual, with the interrupt still pending.

**Test.** `WriteCommandsTest.anInterruptedAppendIsQueuedAndHarmsNoOther`. It fails without the fix.
`DisksTest.anInterruptedReaderDoesNotCloseARealFileForOthers` used to expect the interrupted read to fail. It
now expects the right bytes, and a sync too. The script exits with 0.

**Cost.** A hub's files use the same class. Its speed was not measured.
