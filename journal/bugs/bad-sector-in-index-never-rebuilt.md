# A bad sector in the index is never mended

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** Every query got 503, also after a restart.

**Cause.** RocksDB gives a failed read the same code as a failed write, and both were waited out.

**Fix.** A failed read counts as corruption, so the index is erased and rebuilt. Only the message tells the two
apart.

**Test.** `RocksIndexTest.survivesHarmToItsFiles`, with "unreadable". The script
`bad-sector-in-index-never-rebuilt` now exits with 0.

**Cost.** A read error that would have passed costs a rebuild too. That is time only, and nothing is lost.
