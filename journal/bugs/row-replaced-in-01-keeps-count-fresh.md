# A row that 0.1 took back still dates a sum

Status: fixed

**Found by** an independent test of the fixes to decisions, at ff3f4db3.

**How it showed.** A count was 30 days old. Under 0.1 a sheet added to it, and was replaced by one without that key. After
an upgrade on the same day, `@age<=6h` was a go.

**Cause.** Newest knows a row that was taken back by its being superseded, and the undos of 0.1 supersede nothing.

**Fix.** Newest goes from the newest record down, so it meets an undo before its rows. It now remembers the undo's name,
and passes over that unit's rows of it. Rows that are dated after their own undo would still count, until they age.

**Test.** `DoubtsTest.aRowThatTheFirstReleaseTookBackIsNoReport`, which failed before.
