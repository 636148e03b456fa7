# Ingesting a backup forks the roster

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** It had a change that was never saved. Saving stopped, with exit code 0.

**Cause.** Every branch in the file was sent.

**Fix.** An export's roster is left out if it would leave the hub with no branch to go by. The records are taken,
and the command fails with the way out. A [later fix](ingest-of-rival-change-forks-roster.md) covers change files.

**Test.** `OperatorTrustTest.aBackupWithARivalRosterGivesItsRecordsAndForksNothing`. The script
`ingest-of-backup-forks-roster` now exits with 0.
