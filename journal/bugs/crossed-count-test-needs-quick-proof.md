# A test needed a fresh proof within 5 s

**Found by** a review of tests that can fail on a busy machine.

**Cause.** `ConfirmedDecisionsTest.requireCrossedCount` gave `--fresh=5s` and demanded the doubt's words, which only a complete read has.

**Fix.** It waits 60 s, as the class's other reads do, and asserts the same. The short wait bought nothing, since a doubt ends `decide` at once.
