# After a restore, a revoked unit cannot give back saved records within its cut-off

Status: fixed

Kind: loss. **Found by** an independent test of the operator's tools at bb20bcd4.

**How it showed.** A unit saved four records after the last export, and moved to a new key with all of them kept. After a restore from that export, a
`complete` read gave 103 for 143. The old folder had the records, and no command would part with them.

**Cause.** Hubs refuse a revoked key's links, `carry` takes only what is past the cut-off, and `export UNITDIR` wrote only what the unit thought unsaved.

**Fix.** It writes all that the outbox keeps, and goes on past holes. `ingest` skips what a hub holds. The steps for a restore now name this.
Letting a revoked key connect would have let a thief connect too.

**Tests.** `ExportIngestTest.aRevokedUnitGivesBackByFileWhatWasSavedAfterTheLastExport`, seen to fail without the fix, and
`aUnitsExportGoesOnPastWhatARestoreSkipped`. The script now exits with 0.

**Cost.** A unit's export is larger by the saved records that it keeps, which are up to 256 MiB.
