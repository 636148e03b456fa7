# `--expect` missed a loss after a second restore

**Found by.** A tester, with the script `sums/expect-misses-loss-after-second-restore`.

**How it showed.** An append exited with 0 although the expected record was gone.

**Cause.** Any position that the outbox lacked was taken for trimmed, and so for saved. A unit that has moved up lacks positions at which
another copy saved other records.

**Fix.** The outbox records the positions that it moved up past. `Unit.place` reads the record at a hub, and throws for such a position if
no hub answers. See [a unit reads its own log](../a-unit-reads-its-own-log.md).

**Test.** `OutboxModelTest.whatARestoreLosesNeverPassesForSaved`, of which 31 seeds of 41 fail with the old answer, and
`RestoredUnitTest.aLostRecordIsMissedThoughAnotherIsSavedInItsPlace`.

**Cost.** An `expect` that lies among the skipped records needs a hub in reach.
