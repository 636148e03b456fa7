# After a restore, a used invitation let a stranger in

Status: fixed for a device that runs Muster's own programs

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** All hubs were restored from an export. A second device went on with the unit's log, and the true one was shut out.

**Cause.** An export does not say which devices have come, and the first to come to a log was let in.

**Fix.** A device that is new to a log with records must have the start of that log. Its hello shows that, or if it is ahead of the hub, its first records do. Until then it shuts nobody out. A pouch's parcels are judged in the same way. Putting the uses in exports would not have helped with the exports that exist.

**Cost.** A true device that is restored to an empty log, after the hubs were restored too, needs a new invitation. Someone with the invitation and a changed program can claim to be ahead, learn the log's end, and pass.

**Test.** `InvitationsTest.afterARestoreOnlyTheDeviceThatBeganALogGoesOnWithIt`.
