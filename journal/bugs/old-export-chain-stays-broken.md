# No upgrade step says to start a new chain of backups

Status: fixed

**Found by** the independent test of upgrades.

**How it showed.** A chain that [0.2 had broken at a fork](export-chain-drops-shorter-branch.md) was continued by this release with exit code 0. At the restore, `ingest` refused every later record of that unit.

**Cause.** `--since` believes that the earlier files hold what their proof lists. The changelog's list of spoilt data had nothing on backups.

**Fix.** The changelog says to make a full export. The damage is in files that were already written, and the command is given only the last of them, so it cannot see it.
The script that showed it leaves that step out, and still exits with 1. Its control is the step, and passes.

**Test.** None of its own.
