# A row that 0.1 took back still dates a sum

Status: open

**Found by** an independent test of the fixes to decisions, at ff3f4db3.

**How it showed.** A count was 30 days old. Under 0.1 a sheet added to it, and was replaced by one without that key. After
an upgrade on the same day, `@age<=6h` was a go.

**Cause.** Newest knows a row that was taken back by its being superseded, and the undos of 0.1 supersede nothing.

**Where it stands.** No fix has been tried. Newest could leave out an import whose undo has a start in the sum, as the
doubts do. It shows only while such a row is younger than the requirement's limit.

**Test.** `DoubtsTest.aRowThatTheFirstReleaseTookBackIsNoReport`, expected to fail.
