# A request's id was forgotten after 256 others

Status: fixed

**Found by** a trial of the unit's API, and a reading of it for the erasure.

**How it showed.** A request that got a no-go was sent again within ten minutes, was decided anew, and became a go. The remembered answer also kept opened values after their erasure.

**Cause.** The answers were in a cache of 256 entries, which knew nothing of erasures.

**Fix.** Each is kept for its ten minutes. Past 16 million characters a new id gets a 503, and none is forgotten. Once the unit has heard of any new erasure, an answer is given again without what it read.

**Cost.** Up to about 50 MB of heap at a unit that decides thousands of times in ten minutes.

**Test.** `RecentDecisionsTest`.
