# `append --via` exits with 2 after it queued its records

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** `muster unit` started while it waited. Sent again, the records counted twice.

**Cause.** The check of `--via` ran at each opening of the unit, and not only before writing.

**Fix.** It runs only before writing. Any other failure after the append, of the disk or of closing, no longer
replaces the outcome either: the command exits with 3 and names it.

**Test.** `WriteCommandsTest.recordsQueuedWithViaAreAwaitedThroughAUnitThatStartsMeanwhile`. It fails
without the fix. A failure of the disk during the wait has no test. The script exits with 0.

**Cost.** None.
