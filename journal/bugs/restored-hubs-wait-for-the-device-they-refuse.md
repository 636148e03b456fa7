# Restored hubs wait for records, and refuse the one device that has them

Status: open

**Found by** [a trial](../trial-of-key-files-tokens-and-samples.md), with a script of this name. 0.5.0 does not have it.

**How it shows.** An invited device first saves a record after the last export. Every hub is lost, and the forced change is signed with a newer proof beside that export. After the `ingest`, the hubs wait for that record and prove nothing. They tell the device that "this hub waits for this unit's records from a backup", for good. A newest export that is lost or damaged should do the same.

**Cause.** [The guard against a stranger before the ingest](used-invitation-works-after-restore.md), in `InvitationDesk.judge`, refuses every unlisted device of a log that is expected and empty. It never looks at what the device has.

**The way out.** `export` the unit's folder, and `ingest` that. The script shows that this works.

**What a fix would take.** The forced change has the size and root of the expected log, so a device that shows that prefix is the true one. A hello shows only the end of a log, so a device that has written more needs a new message, or the hub must hash its records from 0 before it stores any. To lift the guard at the first `ingest` would fail a chain of exports. Neither was built.

**Test.** `InvitationsTest.afterARestoreADeviceGivesBackTheRecordsThatOnlyAProofExpects` is expected to fail.
