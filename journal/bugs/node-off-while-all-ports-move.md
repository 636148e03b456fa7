# A hub that is off while every hub's port changes never finds the others

Status: fixed

**Found by** the fixing of [new-ports-strand-the-change](new-ports-strand-the-change.md), as a lead. Repeated on three processes.

**How it showed.** The hub came back on its old port, dialled the others' old ports, and stayed `provisional`. One that lost `data/` later would go back to the same state, since it starts with the roster of its enrolment.

**Cause.** The others dialled only its new address.

**Fix.** Hubs already [bring the roster to retired hubs](retired-hubs-that-know-no-present-hub.md). They now call every address that such a hub has had, and every earlier address of a present hub while that is out of reach.

**Units are no bug.** Nobody can dial a unit, so one that knows no present address shares none with the cluster. To keep old ports open would not help when hosts change, and the operator moved the hub to give them up.
On processes the unit said `NOT SAVED`, kept its record, and saved it after `join`. The manual now says so, and to move some hubs at a time.

**Test.** `OperatorTrustTest.aHubThatWasOffWhileEveryPortChangedIsToldAtItsOldOne`, seen to fail without the fix. The run on processes is right, also after the hub is wiped.
