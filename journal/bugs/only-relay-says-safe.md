# The hub through which others reach each other says that it is safe to stop

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** Proving then stopped.

**Cause.** It counted the peers that it reached itself.

**Fix.** Peers whose inventories it has lately passed on do not count, since it cannot know that they have another
way.

**Test.** `SafeToStopTest.notWhileTheyReachEachOtherOnlyThroughIt`, which fails without the fix.
The script `only-relay-says-safe` now exits with 0.

That [objected too often](one-link-down-never-safe.md), and has been refined.
