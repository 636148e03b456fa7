# Damage to a frame's length, or to the header, costs the rest of a backup

Status: fixed

**Found by** a review of [the fix for one bad byte](ingest-drops-all-after-one-bad-byte.md).

**How it showed.** After forty wiped bytes, `ingest` took none of the three records that followed. One bad bit in the header made it refuse the whole file.

**Cause.** Only a frame's length says where the next begins.

**Fix.** From the first damage on, `RunScanner` tries each byte as the start of a frame, and the hub's check of signatures sorts out what it finds. A run ends by itself, so
one whose length alone was hit is taken too. Checksums could not guide the search, since each covers its frame's number. The roster is taken only as far as the first damage.

A surprise: a wiped sector reads as a valid run with no records.

**Limit.** A log has no holes, so it is taken only up to its first damaged run.

**Test.** `BackupTest.damageToALengthOrToTheHeaderCostsNoRecordAndASectorOnlyItsLog`, which failed without the fix, and `TransferFileTest`.
