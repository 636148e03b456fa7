# A unit with a thin uplink is slow to settle at its one sound hub

Status: fixed

**Found by** `AcceptingTest`, when a change of the pacer reshuffled its timing. Two of a unit's three hubs withhold, and its uplink has no room to send everything twice. It goes from hub to hub, and sends its backlog again at each.

The test had passed by luck. Over eight seeds, the backlog was gone by second 100 in four runs with the old pacer, and in four with the new.

**Fix.** A unit with a stuck backlog no longer moves on a hub's word. It sends the other hubs only its oldest records, and [moves to one that gets them saved](../when-a-unit-leaves.md).

**Test.** `AcceptingTest.aUnitWithNoRoomToSendEverythingTwiceGetsFreeOfAHubThatOnlyAccepts`.
