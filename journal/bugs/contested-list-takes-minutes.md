# The list of contested keys took minutes in a large store

**Found by** `muster large-store` at [200 GB](../large-store.md).

**How it showed.** `query --contested` took 508 and 563 s, where release 0.3 took 11.8.

**Cause.** It prints every report of each key, so it has many pages. For each page the hub judged every key of the kind again, so the time grew with pages times rows.
The first guess blamed only the longer output.

**Fix.** A later page needs no counts, so it judges each key only when it comes to it. A kind with few rows for each key is still scanned, since putting its names in order would cost more.

With `muster large-store --bytes 20`, on four shared cores, in one warm run each:

| Records | Lines printed | Before: seconds, and the hub's CPU | After |
|---|---|---|---|
| 4 million | 291,551 | 5.9 and 3.6 | Not run |
| 14 million | 703,210 | 24.7 and 23.0 | 8.5 and 5.2 |

What is left is mostly the command's own printing. The store of 200 GB was not made again, and its list is far longer than 0.3's, so expect it still to take longer.

**Test.** `KindTablesTest.aLaterPageOfContestedKeysLooksOnlyAtItsOwn`, which counts steps.

**Cost.** None measured. Later pages of other questions still scan their kind.
