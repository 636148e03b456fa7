# Idle connections keep readers out

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** A good token got 503.

**Cause.** All connections shared one count, and the newest was refused.

**Fix.** Strangers have places of their own, and the oldest gives way. See [strangers at the API](../strangers.md).

**Test.** `StrangersTest.theOldestStrangerGivesWayAndAReaderKeepsItsPlace`. The script
`tokenless-connections-lock-out-readers` now exits with 0.
