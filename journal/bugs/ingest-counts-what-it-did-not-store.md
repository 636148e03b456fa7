# `ingest` says that the hub stored records which it already had

Status: fixed

**Found by** a review of [the fix for damaged backups](ingest-stops-at-bad-length.md), and repeated on three hub processes.

**How it showed.** A hub that lacked nothing took its own export, with one bit flipped, and "stored the 3 that it lacked".

**Cause.** The API guessed the number from a snapshot, by comparing the hash of each run's last record. The hub passes over a run whose head it
holds, so a damaged record was never refused, and made the whole run look new. A run that came twice counted twice, and a mended record not at all.

**Fix.** The guess is gone. `Ingestion` reports what the intake added or mended.

**Test.** `BackupTest.ingestCountsWhatTheHubStoredAndNoMore`, which failed without the fix. The run on processes now says 0.
