# An override forgot a closure that the outbox had dropped

Status: fixed

**Found by** the script `override-forgets-own-closure-after-busy-spell`.

**How it showed.** The unit reported a closure, saved 300 MB of scans and lost its link. An override passed with no word.

**Cause.** Records that were no longer kept counted as none.

**Fix.** A gap in the outbox makes each term need `--despite`, unless a mirror, a hub or an earlier decision on that key has those records.

**Cost.** A unit with no mirror, whose outbox has been trimmed or restored, needs `--despite` with no hub for each key on which it has not decided since.

**Test.** `OverrideTest.recordsThatTheOutboxHasDroppedStopItUntilAReadHasThem`, and `OverrideModelTest`.
