# One bad byte in a backup costs all that follows it

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** A thousand records of another unit were not taken.

**Cause.** Reading stopped at the first bad checksum.

**Fix.** It goes on with the next run. A [later fix](ingest-stops-at-bad-length.md) covers damage to a length.

**Test.** `OperatorTrustTest.oneBadByteInABackupCostsOnlyItsOwnLog`. The script
`ingest-drops-all-after-one-bad-byte` now exits with 0.
