# A unit between two liars is slow to find that its third hub is back

Status: fixed

**Found by** the judge of waits, in the simulated `blackout.json`. One unit had no save for 16.6 s after its only honest hub had started again. Nothing is lost.

**Cause.** When two hubs have said that they are no quicker than its own, a unit believes that all are slow. It then waits as long as they have offered, up to 30 s. But it counts answers, and not hubs.
With one hub down, the other answers twice, and a liar offers twice what its own units have waited. The hub that was down is not dialled meanwhile.

With nine hubs, of which two withhold and the one between them is down for 22 s, four seeds gave stalls of under 5.3 s, and of 11.7, 12.0 and 13.9 s.

**Fix.** Counting hubs is not enough: the round would never end, and a crowd would say hello every second in an overload. So a unit remembers the hubs whose last dial reached nothing.
While it bears a wait only because of others' offers, it dials one of those every 2 to 3 s, which costs one packet. If that hub then offers a short wait, the unit forgets the offers. `blackout.json` was not played again.

**Test.** `FailoverTest.aHubThatWasDownIsSoonFoundThoughTheOthersAskForPatience`.
