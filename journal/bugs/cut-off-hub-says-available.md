# A hub that lacks a log and reaches nobody calls it `available`

Status: fixed

**Found by** the independent test of sampling at f41f734.

**How it showed.** With an error bound of 0.

**Cause.** No findings meant no trouble.

**Fix.** It is `at_risk` unless `R` hubs have lately listed the log as empty. We first asked for `R` hubs in reach,
and a hub in its first half second, whose list of links lags, failed `SampleTest`.

**Test.** `OperatorTrustTest.aHubThatReachesNoOtherCallsNothingAvailable`. The script `cut-off-hub-says-available`
now exits with 0.
