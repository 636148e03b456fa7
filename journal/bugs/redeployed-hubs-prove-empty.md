# Hubs that are set up again from their first folders prove an empty copy

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** Two of four said `complete` with nothing.

**Cause.** The first-start marker is in every copy of a folder from before its first run, and a hub that had it
counted at once.

**Fix.** Such a hub is settled in no epoch until `W - 1` peers have greeted it (`Newcomer`). A greeting shows the
last inventory seen of it, which makes a redeployed hub lost. The state is a note in the store, so a restart does
not end it. Asking for all peers would stop a new cluster with one hub down. A hub that none of those `W - 1` has
ever heard is [a rollback that no peer notices](j11-rollback-that-no-peer-notices.md), which is a limit.

**Test.** `StandingTest.hubsThatAreSetUpAgainFromTheirFirstFoldersDoNotVouchForEachOther`. The script
`redeployed-hubs-prove-empty` now exits with 0.

**Cost.** A new cluster proves nothing until `W` of its hubs have met. Before, `R` were enough.
