# One bad sector stops a hub from ever finishing an erasure

**Found by** the fault simulator, at seed 5015313 with `--erasing --granting`, and then the script `privacy/bad-sector-stops-wipe-for-good`.

**How it showed.** A hub that had fetched its damaged records again kept every erased key, and said for ever that it could not wipe.

**Cause.** `SlotWiper` read the 8 bytes before every slot, for its note, before it wiped any. One failed read ended the step, and `KeyWipe` began again at the same segment.

**Fix.** Bytes that cannot be read spare no slot, and each batch of slots has a note of its own. A bad sector under a slot is blanked, as in a repair. A pass tries every slot and segment, and is made again if any failed.

The first try noted only the slots that can tear. `KeyWipeTest` showed that after a failed sync the others read as wiped while the disk still has them.

**Test.** `KeyWipeTest.noBadSectorAmongRecordsThatWereGivenUpStopsTheWipe`, and that seed in `SimulationTest`.

**Cost.** A note and a sync for each 1,000 slots, not for each segment.
