# `ingest` held restored photos to their unit's limit

Status: fixed

Found by the script `saved/ingest-limits-restored-photos`, of the independent check of bce50d03.

**How it showed.** A restore refused photos that fitted on the disk.

**Cause.** An ingest took the path of an upload, at its own hub and at every keeper.

**Fix.** An ingest needs only to leave 40 MiB free, and makes restoring offers to the other hubs. [Room for saved shares](../room-for-saved-shares.md) has the options.

**Test.** `ShareDiskFaultsTest.anIngestIsHeldToNoUnitsLimitAtAnyHub`.

**Cost.** An administrator can fill the disks so far that units' records are refused, as with an ingest of records.
