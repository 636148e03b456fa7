# A full audit of a long answer ran out of memory

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** 100,000 imported rows killed `verify --audit --full` in a heap of 256 MB.

**Cause.** Each page, and each query of each decision, had a merge with its own set of all of a unit's request
ids.

**Fix.** The first use of an id on a branch depends on no query or frontier, so `FirstUses` is now made once for
each stream and shared. The pages of one answer also share one `Merge`, and with it the superseded ids and the
records of a forked unit that wait for its end. Sharing by frontier alone would still have grown with the number
of decisions.

**Test.** The memory is shown only by the script, which exits with 0. `IndexTest` compares the new merge, alone
and beside another page, with the index on random forked logs.

**Cost.** Each query of each decision still keeps its own set of superseded ids.
