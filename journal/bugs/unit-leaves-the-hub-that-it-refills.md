# A unit with a thin uplink is slow to settle at its one sound hub

Status: open

**Found by** `AcceptingTest`, when a change of the pacer reshuffled its timing. Two of a unit's three hubs withhold, and its uplink has no room to send everything twice. It goes from hub to hub, and sends its backlog again at each.

The test had passed by luck. Over eight seeds, the backlog was gone by second 100 in four runs with the old pacer, and in four with the new.

**Test.** `AcceptingTest.soItDoesWhenTheLastOfItsHubsIsTheSoundOne` is expected to fail.
