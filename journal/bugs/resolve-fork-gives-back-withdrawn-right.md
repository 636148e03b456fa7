# `resolve-fork` gives back a right that was withdrawn

**Found by** a tester's script, `resolve-fork-gives-back-withdrawn-right`.

**How it showed.** Both branches granted stock, and one took it away again after a false delivery. Afterwards that delivery counted.

**Cause.** Only a branch's last grant was compared with that at the fork, so giving and withdrawing passed for no change.

**Fix.** `ForkedGrants` has every grant of a branch since the fork. A right that it ever gave, and now lacks, is withdrawn.

**Test.** `MergedGrantsTest`.

**Cost.** None.
