# A restored unit corrects an import a second time, and both corrections count

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** The sum was 1,250, not 650.

**Cause.** The restored book did not know the first correction.

**Fix.** With a hole in the outbox after the import, the command asks for `--hub`, reads the log there, and names
the version to replace. A copy of the unit that forks cannot see a hole, so each opposite also names its successor,
and two that differ raise `reused_id`. See [the log as the truth about imports](../imports-and-the-log.md).

**Test.** `ImportHistoryTest.aRestoredUnitCorrectsOnlyWithAHubAndThenTheLatestVersion`. The script
`correction-after-restore-counts-both` now exits with 0.
