# A move of every hub that was taken back stranded the units that were running

Status: fixed

**Found by** the independent test of roster changes at ce0f335c.

**How it showed.** All hubs moved to ports that a firewall blocked, and were moved back. A unit that had been linked
throughout never saved again until `join`.

**Cause.** The unit learnt of the first move, hung up, and dialled only the new ports. So it could not learn of the second.

**Fix.** Once as many links have failed as there are hubs, a unit also dials the addresses that those hubs had before, in
turn and at most one a second. A failure there changes neither the pace of its other dials nor the trouble that it reports.

**Rejected.** Putting the old addresses at the end of the ordinary list: every failover and round of quotes would dial them for
ever. Keeping the old link until a new one works: a restart of the unit would strand it again.

**Test.** `SavingTest.aUnitFindsHubsThatHaveGoneBackFromPortsThatItCouldNotReach`, seen to fail without the fix.
