# A catch-up leaves a satellite link partly idle

Status: open

**Found by** `CatchUpTest`, whose first three seeds took 1.53, 1.60 and 1.63 times the link's least time. The bound on their median is 1.55.

**How it shows.** Over 32 seeds the median is 1.551, and was 1.540 on 69fe53b3. That includes the hub's start. Answers arrive at 4.1 to 4.8 MB a second on a link of 5.

**Cause.** The downlink's queue swings between 0 and 250 ms, so the link overflows and stands idle in turn. Spreading the pulls over the round trip [gained nothing](../short-buffers-and-slow-donors.md#two-tests-that-were-lotteries).

**Test.** `CatchUpTest.aSatelliteLinkIsKeptFullThoughAFewRecordsHaveMostOfTheBytes` is expected to fail. Its median once passed by chance, with 1.54, 1.54 and 1.72, so it now holds each run to the same bound.
