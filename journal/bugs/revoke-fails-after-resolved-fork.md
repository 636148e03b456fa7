# After a resolved fork, `revoke --hub` refuses later units or previews the wrong one

Status: fixed

**Found by** the independent test of the runbooks.

**How it showed.** It said that 0 records would stop counting, and a sum of 500 went to nothing. A unit that was enrolled after the fork could not be revoked.

**Cause.** [The fix for old hubs](revoke-fails-at-old-hub.md) took the unit's name from the hub's first branch, which may be an abandoned one. An answer about another unit then passed for an empty log.

**Fix.** The name comes from the chosen branch, and each page must be signed as being about that unit's id.

**Test.** `SigningTest.aRevocationFindsItsUnitOnTheBranchThatWasKept`, which failed without the fix. The script now exits with 0.
