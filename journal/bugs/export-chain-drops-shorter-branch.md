# A chain of `export --since` exits with 0 and does not restore

Status: fixed

**Found by** the independent test of the operator's tools, as a lead from the code.

**How it showed.** Monday's export had three unsaved records of a unit. That hub died, the unit was restored, and two other records were saved.
Tuesday's export `--since` Monday's exited with 0. At the restore, `ingest` refused its one record of that unit, so both saved records were lost.

**Cause.** A hub cannot tell whether a longer entry continues its log. It guesses so, and sends only its last record, for the receiver to refuse.
That suits a site that can ask again. A backup is first read when the hub is gone.

**Fix.** Given an earlier export, the command leaves out of the question every entry that is longer than the hub's proved log. Those logs come whole.
It works at hubs of earlier releases too.

| Option | Why not |
|---|---|
| Never guess | A site is always ahead in its own units' logs, so every sync would carry their whole history |
| Compare with the records in the earlier file | That file may itself have been made with `--since` |

**Cost.** An export from a hub that is behind the last one repeats those logs.

**Test.** `BackupTest.aChainRestoresABranchThatIsShorterThanTheOneInTheExportBefore`, which failed without the fix.
