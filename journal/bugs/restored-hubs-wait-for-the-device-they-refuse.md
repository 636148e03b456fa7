# Restored hubs waited for records, and refused the one device that has them

Status: fixed for a device that has a link

**Found by** [a trial](../trial-of-key-files-tokens-and-samples.md), with a script of this name. 0.5.0 does not have it.

**How it shows.** An invited device first saves a record after the last export. Every hub is lost, and the forced change is signed with a newer proof beside that export. After the `ingest`, the hubs wait for that record and prove nothing. They tell the device that "this hub waits for this unit's records from a backup", for good. A newest export that is lost or damaged should do the same.

**Cause.** [The guard against a stranger before the ingest](used-invitation-works-after-restore.md), in `InvitationDesk.judge`, refused every unlisted device of a log that was expected and empty. It never looked at what the device had.

**Fix.** Such a device now has a trial, in `DeviceTrial`. The hub asks, with an ordinary fill, for the last record that the forced change expects, and takes no record meanwhile. If that record and the peaks before it hash to the expected root, the device is let in on its next link. A unit sends a fill that came before its welcome ahead of its backlog, which would otherwise use up the window.

**Rejected.** To compare the hello with the expected root fails a device that has written more, and the roster tells that root to any stranger. To lift the guard at the first `ingest` would fail a chain of exports, and a restore with no export.

**Cost.** A stranger who has the invitation and a copy of that very record passes too, if it comes before the `ingest`. Until then the hubs have nothing else to tell the two apart by. The listed device is still let in by the `ingest`. A pouch has no trial, and a unit of 0.5.0 with a long backlog may not get to its fill. Both can still `export` the unit's folder and `ingest` that.

**Test.** `InvitationsTest.afterARestoreADeviceGivesBackTheRecordsThatOnlyAProofExpects` and `alsoALargeOneFromBehindABacklogAndAfterAStrangerHasTried`.
