# A unit between two liars is slow to find that its third hub is back

Status: open

**Found by** the judge of waits, in the simulated `blackout.json`. One unit had no save for 16.6 s after its only honest hub had started again. Nothing is lost.

**Cause.** When two hubs have said that they are no quicker than its own, a unit believes that all are slow. It then waits as long as they have offered, up to 30 s. But it counts answers, and not hubs.
With one hub down, the other answers twice, and a liar offers twice what its own units have waited. The hub that was down is not dialled meanwhile.

With nine hubs, of which two withhold and the one between them is down for 22 s, four seeds gave stalls of under 5.3 s, and of 11.7, 12.0 and 13.9 s.

**What to try.** Counting hubs is not enough: the round would never end, and a crowd would say hello every second in an overload. A hub that could not be reached should be dialled on a timer of its own, since a dial that fails costs one packet.

**Test.** `FailoverTest.aHubThatWasDownIsSoonFoundThoughTheOthersAskForPatience`, which is expected to fail.
