# A row that 0.1 took back still dates a sum

Status: fixed

**Found by** an independent test of the fixes to decisions, at ff3f4db3.

**How it showed.** A count was 30 days old. Under 0.1 a sheet added to it, and was replaced by one without that key. After
an upgrade on the same day, `@age<=6h` was a go.

**Cause.** Newest knows a row that was taken back by its being superseded, and the undos of 0.1 supersede nothing.

**Fix.** Newest passes over a row if its unit's log has an undo of that name further on. The first fix went by their times, and so missed
rows that were dated after their own undo, as a review of this file found.

**Cost.** Newest also reads the index's notes on the sum's batches, as a read of doubts does.

**Test.** `DoubtsTest.aRowThatTheFirstReleaseTookBackIsNoReport` and `norIfItIsDatedAfterItsUndo`, each seen to fail before its fix.
