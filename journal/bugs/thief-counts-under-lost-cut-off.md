# A thief's record counts with no warning while a cut-off is lacking

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** A `complete` answer had it. Only `decide` objected.

**Cause.** Queries never asked whether the frontier shows the cut-off.

**Fix.** Every value with a part from such a unit has the doubt `lacked_cut_off`. Making the read provisional would
have stopped dispatch on all keys.

**Test.** `StaleProofTest.anUnsavedCutOffIsSignedOnlyOnRequestAndItsLossGivesNoGo`. The script
`thief-counts-under-lost-cut-off` now exits with 0.
