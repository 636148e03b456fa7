# A protected sheet could skip a stale row only once

Status: fixed, before any release

**Found by** a tester's script, `protected-sheet-cannot-skip-twice`.

**How it showed.** After `--older skip`, the next version of a protected sheet was refused, even at a unit that could read the kind.

**Cause.** A version [lists its skipped rows](skipped-changed-row-reopens-road.md) by a hash, which a protected kind must not have. So it listed none.

**Fix.** It lists such a row by its key and by the time of the written row that it equals. The unit compares the next version with that one. A keyed hash would have outlived an erasure.

**Test.** `ProtectedImportsTest.aStaleRowIsSkippedAgainAndAgainWithNoHashOfItsValue`.

**Cost.** Hubs learn the keys of the skipped rows, which they had from the earlier version. A protected row that had changed when it was skipped is still not listed, so the next version asks about it.
