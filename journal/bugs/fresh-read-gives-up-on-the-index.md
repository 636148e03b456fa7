# A fresh read gave up on the index early

Status: fixed

**Found by** a review of 0.3.

**How it showed.** `query --fresh 60s` came back `provisional` after 2 s, while the hub's index was behind.

**Cause.** The time was spent only on the proof. The wait for the index was a fixed 5 s, and none at all behind a backlog
of 500,000 records.

**Fix.** A fresh read spends the rest of its time on the index. If its proof has grown too old by then, it takes a newer
one. A plain read still gives the older answer promptly.

**Test.** `SharingProofsTest.aFreshReadWaitsForTheIndexAfterAnOrdinaryOneHasGivenUp`.
