# `submit` lets through a change that lost hubs cannot hand over

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** A cluster that was saving stopped.

**Cause.** The guard counted every hub in reach.

**Fix.** It needs `W` in reach and `R` that are not lost, as `HandOverRule` does.

**Test.** `OperatorTrustTest.lostHubsDoNotCountTowardAHandOver`. The script `hand-over-guard-counts-lost-hubs` has been
[replaced](../changed-tests-upgrades.md), since the change is now refused before it is signed.
