# `ingest` forks the roster with a rival change, or with a damaged backup

Status: fixed

**Found by** a review of [the fix for backups](ingest-of-backup-forks-roster.md). The independent test of the runbooks
also found the damaged backup, as `damaged-backup-forks-roster`, whose script now exits with 0.

**How it showed.** A change that `submit` refuses went in with exit code 0, and saving stopped. So did the readable part of a rival roster in a backup with one bad bit.

**Cause.** `ingest` had only one of `submit`'s four checks, and took a roster that it could not read whole to be harmless.

**Fix.** Both commands use `SubmissionCheck`. A damaged roster is judged as far as it can be read, and no more of it is sent. No runbook needs a fork to be made on purpose,
since `resolve-fork --seen` takes the file.

**Test.** `BackupTest.aRivalRosterForksNothingFromAChangeOrFromADamagedBackup`, which failed without the fix. `RosterCommandsTest` made its fork with `ingest`, and now uses the API.
