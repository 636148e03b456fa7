# A liar with a unit's key can keep reads `provisional` until the unit is revoked

Status: open

**Found by** the notes on [forked logs](../forked-logs.md).

**How it shows.** Of four hubs with `f` and `b` of 1, the two honest ones that are up each hold sixteen other branches.
Each may fetch only eight from the other, and 30 s later a read is not complete. With five hubs and only the liar gone,
the same attack failed: what one hub fetched gave it a second lister, and within 60 s reads were complete.

**Why it stays.** With exactly `R` hubs up, any branch that one of them lists may have been saved. So a complete read
needs them all, and nobody can tell a liar's from an honest hub's. Either the quota is finite, and can be used up, or one
liar with one key fills every disk and proof. The first gives no wrong answer, and revoking the unit ends it.

**Tests.** `KnownLimitsTest.readsAreCompleteAfterALiarHasGivenEachHubOtherBranches`, expected to fail.
`ForkLimitTest.hubsThatStoredDifferentBranchesEndAlikeOnceTheUnitIsRevoked` shows the cure.
