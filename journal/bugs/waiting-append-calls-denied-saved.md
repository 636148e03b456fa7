# An append that waited behind another command called a denied record saved

Status: fixed

**Found by** a tester's script, `waiting-append-calls-denied-saved`.

**How it showed.** A unit was away when it got its first grant. One `append` queued a closure and waited, and a second took the folder over and sent it.
The first said `saved` and exited with 0, though the grant denied the closure.

**Cause.** `UnitStatus.stored` took the saved size from the disk, but the roster from when the command began. That roster had no grant, and no revocation either.

**Fix.** It reads the roster again, after the sizes. Every command that waits goes through it.

**Test.** `DeniedBacklogTest.aCommandThatWaitsWhileAnotherSendsLearnsOfTheGrant`.

**Cost.** A command that waits behind another checks the stored roster at each turn.
