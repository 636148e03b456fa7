# A returning crowd's handshakes delay the units that stayed

Status: fixed

**Found by** a scenario in which 4,000 of 5,000 units return to five hubs, on real processes.

**How it shows.** The p99 of the units that stayed went from 130 ms to 1.8 s or more. The 12 s of the first reports were the load generator's.

**Cause.** A hub took handshakes as fast as it could, and so all their backlogs at once.

**Fix.** It begins them 2 to 10 ms apart. The target for those units is still missed. [Returning crowds](../returning-crowds.md#on-real-processes) has the figures.

**Test.** `ReturningCrowdTest.overFiveHundredDialsAtEachHubHardlyDelayThem`, and `HandshakesTest`.
