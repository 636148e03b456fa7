# A unit reads its own log

A restored unit moves up to the end of its saved log without seeing the records between. Its notes, such as the used ids, come from the backup.
So they are older than the log, and answered wrongly. The rule now is that a note is brought up to the log before it answers.

## The choice

A unit asks its hub for those records over its ordinary link (`OwnLogMessage`). Each answer has the hashes that lead from the records to the
unit's own root, so a lying hub can only withhold. `LogReader` hides whether a record came from the outbox or from a hub. The file `missed` says
which positions the folder did not write. A folder of 0.4.0 has no such file, so all that lies below `other-copies` counts as missed.

Nothing is fetched until somebody needs it: a record with an id, a `place` that the outbox cannot answer, or a reader of the log.

## What else was weighed

- **Reading over HTTP, with `--hub` and a token.** It needs no new message. But `append` and the Java unit have neither, so they would have to
  refuse every `expect` and every protected retry after a restore. It would also put a token for every kind on field devices.
- **Storing the records in the outbox.** Every existing reader would then see them. But the gap can be larger than the disk, recovery assumes
  that files are written in order, and records without their keys could not be sent to a hub that lacks them.
- **A cursor for each kind of note, kept by the unit.** This was the first design. It was dropped, because notes that remember the entry which
  they cover need only `place` and `readLog`.

The importer still asks for `--hub`. It needs the other branches, and the earlier holders of the name, which no root of this log covers.

## Costs

- A unit's key now reads that unit's own saved records, until the unit is revoked. Before, it gave only what the outbox kept. Record keys are
  never sent, so no erasable or sealed value can be read in this way.
- A hub of 0.4.0 closes the link at the question, so hubs are upgraded first. Appends go on without an answer.

## Records that were only queued

Should `backup` mark its copy, so that a restored unit can say that it lost queued records? It was not built. Take two units with the same
backup, of which only one then queued a record that reached no hub. Their restored folders are the same, with or without a mark, and so are the
hubs. So a mark could only warn at every restore, of what the operator has just done. Nor can it make the unit settle first, since a unit with no
link must still write. Only a memory outside the folder can tell, which is `expect`. A mark was later added for another purpose:
[to keep out revoked phones](bugs/restored-gateway-admits-revoked-phone.md).

## Tests that changed

Several tests had a restored unit use an id again, to get a doubt. With a link that is now refused. They were not run before the change, since
they are about reading, and failed for a while. Each now writes that record while the unit has no link, and checks the same answers:

- `DecisionAuditTest.aSumThatLeavesOutARecordUnderAReusedIdIsANoGo`, `DoubtsTest.anIdThatARestoredUnitUsesAgain` and `RepeatOfAnotherOpTest`.
- `ExportIngestTest.aRetryOfARecordThatARestoreSkippedIsNotCarried`.
- The three of `OwnRecordsTest` that call `decideWithNoLink`. They check the verdict and a later flush, in place of the exit code.
