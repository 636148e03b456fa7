# A second delivery puts an older roster in the pouch

Status: fixed

**Found by** a review of 0.5.0, by reading.

**How it would show.** A driver delivers at the capital, and again at a cut-off hub on the way back. The depot then misses a sealing or a revocation that the pouch had held.

**Cause.** Each delivery overwrote the roster.

**Fix.** The pouch's roster stays if it is validly signed and has all that the hub's has.

**Cost.** None.

**Test.** `PouchModelTest.aHubThatIsBehindLeavesTheNewerRosterInThePouch`.
