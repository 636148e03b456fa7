# A cold hub fails reads

Status: open

**Found by** a trial of 3,000 queries a second on hot keys, from a hub's start. It ran once, and is in [wide reads](../wide-reads.md).

**How it shows.** 14% of the queries failed, nearly all in the first 15 s. Afterwards they took 10 ms at the median, and 153 at p99. No answer was wrong.

**Cause.** Not traced.

**Test.** None yet. It needs real processes and a real clock, so it belongs with the benchmarks.
