# An import missed a later report that its outbox lacked

Status: fixed

**Found by** a tester's script, `restored-unit-reopens-road-at-second-import`.

**How it showed.** After a restore, or once the outbox had dropped old records, an unchanged row of an edited sheet reopened a road that the unit had resolved. `--hub` was given.

**Cause.** A named sheet read the unit's log at the hub only while its notes of imports were incomplete. Whole notes say nothing about other reports.

**Fix.** The import counts the records that the outbox has since the last version, or since the start if that version skipped rows. If any are missing it reads the log at the hub, and with no hub it refuses.
Dating such rows as the last version would have needed no refusal, since hubs would then see a hidden report. But it would have made true changes look old to `@age`.

**Tests.** `ImportedReportsTest.aReportThatTheOutboxHasDroppedIsLookedForAtTheHub`, and the last 20 stories of `theNewerOfARowAndAReportWinsWhateverWasSkipped`.

**Cost.** Such an import reads the unit's whole log. Away from all hubs it needs `--older keep`, or a `--time`.
