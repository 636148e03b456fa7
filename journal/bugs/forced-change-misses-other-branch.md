# A forced change is signed at a hub that holds as many records, of another branch

Status: fixed

**Found by** a review of [the check on survivors](forced-change-at-hub-that-is-behind.md), and repeated on four hub processes.

**How it showed.** A cloned unit had saved one record on each of two branches. Each survivor held one, and the first had a full disk.
`--force --hub` there signed a change that expected only its own branch.

**Cause.** A peer's `ahead_records` compared sizes.

**Fix.** It uses the comparison that a read's reasons use, which is now `ReceivedInventory.aheadAt`. A branch of the roster that the hub lacks counts too.

**What was left.** Equal sizes hid a fork [until the hub had checked that peer's state root](forced-change-misses-unchecked-branch.md).

**Test.** `FormerHubsTest.norAtOneThatHoldsAsManyRecordsOfAnotherBranch`, which failed without the fix. The run on processes now refuses to sign.
