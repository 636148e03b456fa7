# A hub that is behind on the roster calls saved records `unavailable`

Status: fixed

**Found by** the independent test of sampling at f41f734.

**How it showed.** All its peers held them.

**Cause.** It could read none of their inventories, and took that for having none.

**Fix.** Only hubs whose inventories it can read count toward the quorum that shows a loss.

**Test.** `VerdictsTest.aHubThatCannotReadItsPeersInventoriesCallsNothingLost`. The script `behind-on-roster-says-unavailable` now exits with 0.
