# After a restore, a used invitation let a stranger in

Status: fixed for the devices that a backup lists. Proved impossible for others, against a changed program

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** All hubs were restored from an export. A second device went on with the unit's log, and the true one was shut out.

**Cause.** An export did not say which devices had come, and the first to come to a log was let in.

**Fix.**

- `export` writes the claims of the devices that hubs have let in to the file `devices`, in the folder beside it. `ingest` gives them to the hub before any record, and the hub checks each and tells the others. The export's own format ends at its end mark, so the list could not go in it without shutting out older readers.
- Between the new hubs' start and that `ingest`, the log looked unused, and a stranger needed no changed program. A hub now asks a new device to wait while a forced change expects records of its log that have not come, unless it [shows the last of them](restored-hubs-wait-for-the-device-they-refuse.md).
- With no list, as from 0.5.0, a device that is new to a log with records must have the start of that log. Its hello shows that, or if it is ahead of the hub, its first records do. Until then it shuts nobody out. A pouch's parcels are judged in the same way.

**What is left, and why.** With no list, a changed program can claim to be ahead, learn the log's end, and pass. To keep the end from it would not help, since any reader has it in a proof. Take two histories in which two devices have swapped their own keys. The export is the same in both, since heads are signed by the invitation's key alone. A stranger who knows the log can send all that the true device would. So the hubs let in the same device in both, and are wrong in one, unless they refuse both and so strand every unit. The same holds for a device that first came after the last export.

**Cost.** An export of a cluster with invitations has a folder beside it, with about 100 bytes for each device. With no list, a true device that is restored to an empty log needs a new invitation.

**Test.** `InvitationsTest.afterARestoreAStrangerIsRefusedBeforeTheIngestAndWithTheTrueLog`, and `afterARestoreOnlyTheDeviceThatBeganALogGoesOnWithIt` for an export with no list. `alsoIfTheExportHasNoListOfDevices` is expected to fail.
