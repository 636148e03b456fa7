# Keys or disks of `R` retired hubs give a stale `complete` proof

Status: open

**Found by** the project's own guarantees.

**How it shows.** All hubs are replaced, and a record is saved. `R` images from before are started where no present hub
reaches them, and prove the old roster current.

**Why no fix is possible for a checker that knows only the cluster id.** Everything that it sees could have come from a
cluster whose roster never changed, where it must accept. A roster that expires would tell them apart, but needs the
offline authority to sign at intervals, and a clock at the checker. A cluster whose authority is out of reach would then
stop proving.

**What is covered.** Honest images are [told within seconds](retired-hubs-that-know-no-present-hub.md) if they are at
their old addresses or know a present hub. `decide` refuses once its unit has a later roster, and `verify` once one is pinned.

**Test.** `KnownLimitsTest.theImageOfARetiredHubThatNoPresentHubReachesProvesNothing`, expected to fail.
