# A unit that sends equal parts does not notice that its path has shrunk

Status: fixed, in the test

**Found by** `UnitLineTest.aPathThatStartsToDropLargeDatagramsGoesOnWithSmallerOnes`, which timed out in CI.

**How it showed.** The test waits for 40 full packets of the smaller size. Six runs at once each had fewer than ten
after 16 s. Messages kept arriving, whole and in order: our first guess, a stalled circuit, was wrong.

**Cause.** A guarded message that waits alone goes in equal parts, to shorten its parity
([who sends the copies](../who-sends-the-copies.md)). The parts of the test's 3 kB messages all fitted the shrunken path.
That harms nobody. They are as many packets as full ones would be, and a sender falls back as soon as it has a packet that does not fit.

**A wrong fix.** 987cf57b had units within 2 ms of their hub fill their packets. That is the test's loopback and hardly any real unit,
so the test no longer ran what units in the field run.

**Fix.** Every sender uses equal parts again. [The test](../changed-tests-packets.md) now goes on to messages whose parts cannot fit.
