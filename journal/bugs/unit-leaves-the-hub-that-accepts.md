# In a partition, a unit leaves the hub that accepts its records

Status: fixed

**Found by** the script `service/unit-leaves-the-hub-that-accepts`, on release 0.4.0.

**How it showed.** The unit reached several hubs, too few to save. None accepted its new records for over 10 s, though their processors were idle.

**Cause.** A unit moves whenever a save is overdue. Each new hub was first sent all that was unsaved, and new records waited behind that.

**Fix.** `Parting` keeps the link to the hub that has accepted most, and new records go on to that hub. The next hub gets only the oldest 4 KiB, which shows whether it can save.
Once anything is saved, it gets the rest. The old link ends when the next hub has caught up, or stops gaining. [The other options](../accepting-and-pushing.md#a-unit-that-tries-other-hubs) are recorded.

**Cost.** While the next hub catches up, new records cross the unit's link twice. If the accepting hub dies, new records still wait behind those that only it held.

**Test.** `AcceptingTest.newRecordsDoNotWaitWhileAUnitTriesHubsThatLackTheOlderOnes`. Its neighbour checks that a hub which only accepts cannot keep the unit.
