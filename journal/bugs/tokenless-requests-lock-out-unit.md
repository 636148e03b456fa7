# Unfinished requests with no token shut a unit's API

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** Apps with the token got 503 for good.

**Cause.** Those connections counted against its 1,024, and had no deadline.

**Fix.** The unit's server uses the hub's `Strangers`. See [strangers at the API](../strangers.md).

**Test.** `UnitServerTest.unfinishedRequestsWithNoTokenKeepNoAppOut`, seen to fail without `Strangers`. The script
`tokenless-requests-lock-out-unit` now exits with 0.
