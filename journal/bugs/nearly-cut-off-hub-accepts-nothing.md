# A hub that is nearly cut off accepts nothing

Status: fixed

**Found by** the script `service/nearly-cut-off-hub-accepts-nothing`, on release 0.4.0. A tester also saw two linked hubs of a minority accept almost nothing for their first 5 s.

**How it showed.** With 8 kbit/s to its peers, a hub accepted no record from local units for a minute. With no link at all, it accepted them.

**Cause.** A hub accepted a record only when it had room to push it, unless it had too few links to save. A trickle counts as a link, and so does a dead one for 7 s.
The hub's answers to its units also waited for the pacer, whose rate was that of the trickle.

**Fix.** `HeldUnits` [limits how long a hub holds records back](../accepting-and-pushing.md): 2 s for a quiet unit's, whatever the peers do, and the same for all records if the hub is cut off.
A hub counts as cut off when fewer than `R` hubs answer it, or 20 s of pushes wait for its uplink. A packet of answers leaves after half a second, whatever the pacer says.

**Cost.** A record that is accepted without a push is saved later, as part of the hub's own backlog.

**Test.** `AcceptingTest.aHubAcceptsQuietUnitsRecordsWhileItsLinksToItsPeersAreFull`, `AcceptingTest.hubsThatAreCutOffAcceptBeforeTheirDeadLinksHaveEnded`
and `UnitAnswersTest.anAnswerDoesNotWaitForATrickleToOtherHubs`.
