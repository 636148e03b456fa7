# A sum that takes of 0.2 have overdrawn has no doubt

Status: fixed

**Found by** an independent test of the upgrade, at d230d364.

**How it showed.** 0.2 took 80 of 100, and the sheet was then corrected to 10. The sum was -70, `complete`, with no doubt.

**Cause.** `overdrawn` knew a take by its request id, and those of 0.2 have none.

**Fix.** That of [old-take-taken-again](old-take-taken-again.md).

**Test.** `DoubtRulesTest.takesOfTheReleaseBeforeOverdrawASumToo`, seen to fail without the fix.
