# A mirror was not renewed after a fork was settled on a shorter branch

Status: fixed

**Found by** [the independent check of the field features](../independent-check-of-the-field-features.md).

**Cause.** A choice names only the tips that it abandons. A mirror that had stopped short of such a tip could not tell that its roster was given up, and took the shorter one for a step back.

**Fix.** It also takes a roster with a choice that abandons a branch at least as long as its own, and that was signed after its own roster's head. Without the second condition, an old choice would let a hub lead it back along its own branch.
Both times are the authority's. If its two copies' clocks are far apart, the mirror still waits until the roster is as long again.

**Test.** `MirrorKeyChangeTest.itLeavesALongerBranchThatTheAuthorityGivesUp`, without the tip.
