# `resolve-fork` denies saved deliveries

**Found by** the script `privacy/resolve-fork-denies-saved-deliveries`.

**How it showed.** One branch granted stock, and the other raised the quota. Afterwards a sum of 100 was 500, with no doubt.

**Cause.** The unit got what both grants allowed, so each branch's widening was undone by the other's silence. No cut-off kept the past.

**Fix.** Each right is merged against the grant before the fork, and is lost only if a branch narrowed it. If that loses what the other branch had added, its grant is ended at the unit's last record. Always ending both grants there was rejected: it would bring back what a thief wrote after a narrowing. An ended grant that either branch removed stays removed. The command names each unit that is narrowed.

**Test.** `ForkResolutionTest.whatEitherBranchGrantedStaysGrantedOrKeepsItsPast`.

**Cost.** Grants that clash need `--hub`, or a listing.
