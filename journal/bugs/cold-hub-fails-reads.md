# A cold hub fails reads

Status: open

**Found by** a trial of 3,000 queries a second on hot keys, from a hub's start. It is in [wide reads](../wide-reads.md).

**How it shows.** 14% of the queries failed, nearly all in the first 15 s. No answer was wrong.

**Cause.** The hub refused them. Its line held 256 reads, which at that rate is 85 ms, so cold code or any pause filled it.

**Fix so far.** A line may be longer until 10 s after it was last empty. A lasting overload is refused as before.
These are the first 16 s, with three hubs of four cores, in turn on a machine that also started sixty other hubs on its other cores.

| Of 47,924 reads | A line of 256 | Longer for 10 s |
|---|---|---|
| Failed | 10,461, 1,455, 3,921 | 6,844, 0, 0 |
| The queries' p99, s | None | None, 1.5, 2.9 |

**What is left.** In the run that still failed, the readers' own six cores were full. With too few cores for both hubs and readers, one run failed 63% of its reads, where one with the short line had failed 18%.
The readers' process was the full one there too, probably since its pool of connections is searched for each request. That was not traced. A read also costs a cold hub 0.4 ms, of which the answer itself is a fifth.

**Test.** `ReadLimiterTest.aBurstBeyondTheLineIsServedInOrder`. The rest needs real processes and a real clock.
