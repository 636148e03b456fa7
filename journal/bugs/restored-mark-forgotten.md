# A hub forgets `--restored` if its disk fails writes during that start

Status: fixed

**Found by** the independent test of the core at 9e082f60.

**How it showed.** The hub served, said that it was lost, and stopped cleanly. At its next start, without the flag, it
counted with its old disk, and a `complete` read gave 1 where 11 was saved.

**Cause.** The fix of `failed-writes-keep-hub-down` let a hub serve before any write had succeeded, and the mark is a
write. An empty disk and damage are found again at each start, but this flag is given once.

**Fix.** With `--restored` a hub commits the mark before it listens, and otherwise exits with 1 and says to give the flag
again. That holds for a full disk with no reserve too. A marker file beside `data/` would usually be on the same disk.

**Test.** `RestoredHubTest`.
