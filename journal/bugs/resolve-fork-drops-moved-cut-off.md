# `resolve-fork` drops a cut-off that the other branch had moved

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** A thief's 9,000 counted again.

**Cause.** A revocation was left out whenever the kept branch had the unit revoked.

**Fix.** It is signed again unless the kept branch has set that cut-off since the fork. If both have, the lower
stands.

**Test.** `OperatorTrustTest.aMovedCutOffSurvivesTheChoiceOfAnotherBranch`. The script
`resolve-fork-drops-moved-cut-off` now exits with 0.
