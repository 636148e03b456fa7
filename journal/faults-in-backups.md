# Faults in backups, and the leads on phones and outboxes

## A fault at every call

A preloaded library counted each command's calls on its source and target files, and failed one: with `EIO` once, with `ENOSPC` from there on, or with a kill.
After exit 0 the output had to be whole. After any other end, the same command had to make it whole and leave no part file. Each case had one or two records and photos.

| Command | `EIO` | Kill | `ENOSPC` |
|---|---|---|---|
| `export UNITDIR` | 253 calls | 27 | 13 |
| `backup` | 271 | 41 | 22 |
| `export HUB --since` | 107 | 23 | 10 |
| `ingest` | 20 | It writes no file | |

Nothing was lost in silence. In four runs a backup lacked its last 12 bytes, a frame with no records, and still gave every record and photo.
A unit's export whose last steps failed said to run it again, and [then refused](bugs/cut-short-unit-export-crashes.md). A `backup` that fails after its folder
has appeared is whole, and still refuses that name, since it replaces nothing. A [later run](hand-over-of-shares.md#runs-after-the-fixes-for-cut-links-and-deleted-shares) killed an `ingest` and filled the hubs' disks.

## Leads

| Lead | Result |
|---|---|
| Units on different JDKs give one file different types | JDK 17 and 25 agree on 23 endings of pictures, sound, video and documents. Nothing was changed: a table of our own would give other types than stored records have, and so break their retries |
| Off Linux, reading `lock` drops it | Fixed earlier. `OutboxTest.anOutboxThatHasLostItsLockOverwritesNothing` |
| One changed protected value in 65,536 passes for a retry | The digest has 64 bits, which [had broken retries across the upgrade](bugs/upgrade-refuses-protected-retry.md) |
| `carry` deletes `used-ids` | They are read again from the log. `RewriteTest.thoughItsGrantDeniesOneOfThemAndItsEarlierIdsStayUsed` |
| A failed `stat` passes for an absent file | [It did, in `FolderDisk.list`](bugs/damaged-note-stops-unit-backup.md) |
| A carried edit that is retried at the successor gets 409 | It gets 201, and [the next edit counted twice](bugs/carried-late-photo-lets-edit-count-twice.md) |
| A listed key with a no-break space, or in NFD, is written under another key | It still is, and the listed key is then in doubt. `SubmissionsTest.aReportOnAListedKeyThatIsTidiedPutsThatKeyInDoubt`. A submission does not say whether an answer was chosen or typed |
| A lost note comes back as `NOT_KEPT` | It does not. On real processes, a note outlived its unsaved records, and the outbox dropped those that took their places. The phone's retry then counted once |
| Seven lists at a frozen hub pass Collect's 60 s | They share one wait. On real processes, the manifest and all seven took 10.4 s |
| `backup` should mark its copy | [It does, for phones](bugs/restored-gateway-admits-revoked-phone.md). A mark [cannot tell of lost records](a-unit-reads-its-own-log.md#records-that-were-only-queued) |
