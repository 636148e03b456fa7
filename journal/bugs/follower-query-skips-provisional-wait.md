# A follower's query said "complete" without a closure that its stream had shown

**Found by** a test of the real system. Release 0.4.0 has it too.

**How it showed.** A Java client's queries had moved to another hub, while its stream stayed. Much later the stream showed an unsaved closure, and the next query said "open" and `complete`.

**Cause.** The 30 s for which such an answer is provisional were counted from the last move.

**Fix.** They count from when a record is first found lacking.

**Test.** The tester's script. `MovingReadersTest.aReaderLeavesAHubThatIsCutOffAndIsToldOfRecordsThatOnlyThatHubHad` covers the label, but not the wait of 30 s.

**Cost.** None.
