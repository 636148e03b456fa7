# A unit that sends equal parts does not notice that its path has shrunk

Status: fixed

**Found by** `UnitLineTest.aPathThatStartsToDropLargeDatagramsGoesOnWithSmallerOnes`, which timed out in CI.

**How it showed.** The test waits for 40 full packets of the smaller size. Six runs at once each had fewer than ten
after 16 s. Messages kept arriving, whole and in order: our first guess, a stalled circuit, was wrong.

**Cause.** A guarded message that waits alone goes in equal parts, to shorten its parity
([who sends the copies](../who-sends-the-copies.md)). The test's parts all fitted the shrunken path. Two of the six units
never learnt of the change, and the other four took the smaller size but hardly ever filled a packet.

**Fix.** A unit whose round trip without queues is 2 ms or less fills its packets. A local network has the bytes to spare.

**What stays.** Hubs and farther units still send equal parts, and learn of a shrunken path only when packets are too large
for it. They then fall back as before. Filling the packets of every unit passes the test too, but lengthens parity
on thin links and changes the traffic of the timed simulator. We have not measured that cost.

**Test.** The same test, unchanged: 134 runs of 134 passed, six at once, the slowest in 3.4 s.
