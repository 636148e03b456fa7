# Rot beyond a gap, and a missing middle segment

Status: not a bug

**Found by** the independent test of hubs at f41f734, as a lead.

A run beyond a gap that cannot be read is dropped with a warning and fetched again (`KeptRuns.joinNext`). It was
accepted and not saved, so its unit still has it. `KeptRunsTest.aRottenRunIsGivenUpAndTakenAgain` shows that. A missing middle segment is
damage below the checkpoint, as `StoreDamageTest.aLostSegmentBelowTheCheckpointIsOnlyDamage` shows, and doubt
above it.
