# `roster update` trusts a hub that is provisional

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** A restored authority then forked the roster.

**Cause.** The hub's label was not looked at.

**Fix.** `update` waits up to five seconds for a fresh proof, and without one exits with 3 and says why. Signing at a
provisional hub is still allowed, since a revocation or a forced change may have no other.

**Test.** `OperatorTrustTest.aHubThatCannotShowItselfCurrentGivesNoBackupOrRosterThatPassesForWhole`. The script
`update-from-stale-hub-forks-roster` now exits with 0.
