# A stolen key opened a record that was queued under a seal which a recovery missed

Status: fixed

**Found by** a trial of [the fix for undone seals](recovery-drops-seal-that-a-unit-has-used.md), on real processes.

**How it showed.** A seal reaches one hub and a unit, which queues a casualty with no link. The authority's key is stolen, and recovered without that seal. The unit hears of it and refuses new casualties, but sends the queued one as it is. The stolen key opens that.

**Cause.** A queued record gets a further seal if a replaced key could open it. That needs a key of its kind on the roster that the unit follows, and there was none, so the record passed for safe.

**Fix.** Such a record is held back, as a plain one is, until `resolve-fork` has sealed the kind again. It then gets its further seal.

**Cost.** The unit's later records wait for that step too.

**Test.** `RecoveryModelTest.aUnitKeepsAllThatProtectsOfABranchThatARecoveryHasNotSeen` now queues a record of each kind before the recovery. At least 20 of its 60 seeds failed before the fix.
`RotationTest.aSealThatOnlyACutOffHubHadIsKeptUntilTheAuthorityHasSeenIt` had relied on the leak: its record was meant to be at the cut-off hub, and could still be only queued. It now waits until that hub has accepted it.
