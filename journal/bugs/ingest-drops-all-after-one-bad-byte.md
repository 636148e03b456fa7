# One bad byte in a backup costs all that follows it

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** A thousand records of another unit were not taken.

**Cause.** Reading stopped at the first bad checksum.

**Fix.** It goes on with the next run. Damage to a run's four bytes of length still ends the file there.

**Test.** `OperatorTrustTest.oneBadByteInABackupCostsOnlyItsOwnLog`. The script
`ingest-drops-all-after-one-bad-byte` now exits with 0.
