# One flipped bit in a length drops queued records in silence

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** Three of four queued records were cut, and `flush` exited with 0.

**Cause.** The marks that say how much was synced lay beyond the bad length, so the damage passed for a torn
write. The last append before a kill had no mark after it at all.

**Fix.** `Segment.marks` seeks sound frames at every byte past damage, and every sync is followed by a frame of
marks. What remains is in [outbox-end-lost-unnoticed](outbox-end-lost-unnoticed.md).

**Test.** `OutboxTest.rotInAnyByteOfAnOpenOutboxLosesNoQueuedRecordInSilence` flips each bit of a file. It was
seen to fail at f41f734. `OutboxModelTest` rots files at random. The script exits with 0.

**Cost.** One write of about 12 bytes after each sync, and no further sync.
