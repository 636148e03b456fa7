# Raising a cut-off denies the log's other branch

**Found by** a tester's script, `moved-grant-cut-off-denies-other-branch`.

**How it showed.** After `--keep` on a forked log, 300 issued crates were back in the sum.

**Cause.** The new cut-off replaced every one that was as long, whatever its branch.

**Fix.** On a forked log, a `--keep` that reaches over a denied record adds a cut-off and removes none.

**Test.** `GrantCommandsTest.aForkedUnitHearsOfItsOwnDenialAndKeepSparesItsOtherBranch`.

**Cost.** One more ended grant in the roster.
