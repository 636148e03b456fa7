# A forced change is signed at a hub that holds as many records, of another branch

Status: fixed

**Found by** a review of [the check on survivors](forced-change-at-hub-that-is-behind.md), and repeated on four hub processes.

**How it showed.** A cloned unit had saved one record on each of two branches. Each survivor held one, and the first had a full disk.
`--force --hub` there signed a change that expected only its own branch.

**Cause.** A peer's `ahead_records` compared sizes.

**Fix.** It uses the comparison that a read's reasons use, which is now `ReceivedInventory.aheadAt`. A branch of the roster that the hub lacks counts too.

**Limit.** Equal sizes hide a fork until the hub has checked that peer's state root, which it does every 2 s, or 9 s at 60 hubs. A change that is signed
sooner than that after the two have met can still miss the branch. That is part of the loss that it declares, and the branch spreads once a hub has room.

**Test.** `FormerHubsTest.norAtOneThatHoldsAsManyRecordsOfAnotherBranch`, which failed without the fix. The run on processes now refuses to sign.
