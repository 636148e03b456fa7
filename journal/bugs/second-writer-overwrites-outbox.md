# An outbox that had lost its lock overwrote records

**Found by.** The manual, which listed it as a limit.

**How it showed.** In a test, the first of two outboxes on one disk wrote over records that the second had queued.

**Cause.** Off Linux, a program loses the folder's lock when any part of it reads the lock's file. Another program can then open the unit.

**Fix.** Before each write, the outbox checks that its last file ends where it left it. If not, it stops until it is opened again.

**Test.** `OutboxTest.anOutboxThatHasLostItsLockOverwritesNothing`. It was not tried on such a platform.

**Cost.** One `fstat` for each frame. Two writes in the same instant can still collide.
