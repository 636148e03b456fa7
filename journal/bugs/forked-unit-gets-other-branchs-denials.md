# A forked unit is told its other branch's verdicts

**Found by** a tester's script, `forked-unit-gets-other-branchs-denials`.

**How it showed.** `flush` said `saved` of a closure that hubs denied.

**Cause.** A hub answers for a whole branch, and the unit compared only its size.

**Fix.** An answer that is not of the unit's own log counts only as far as the unit had asked.

**Test.** `GrantCommandsTest.aForkedUnitHearsOfItsOwnDenialAndKeepSparesItsOtherBranch`.

**Cost.** One more request.
