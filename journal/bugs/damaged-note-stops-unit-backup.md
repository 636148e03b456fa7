# One damaged note of an attachment stopped a unit's backup

**Found by** a tester's script, `damaged-note-stops-unit-backup`.

**How it showed.** `backup` and `export` named the note, exited with 1 and wrote no records. Release 0.4.0 wrote them. In both, the unit itself would not open.

**Cause.** `AttachmentFolder.unsaved` threw on a damaged note. Worse, damage that still parsed could pass for the note of a failed append, which is deleted.

**Fix.** A note's name has its file's hash and its record's position, so the unit writes it again from that record: from the outbox as it opens, or from a hub at a `flush`.
Until then the file is kept, and counts as unsaved. Counting and backing up need only the names. An attachment that gives a read error no longer stops a backup, which names it and exits with 1.
`FolderDisk.list` took a failed `stat` for an absent file, and now lists it.

**Test.** `ExportFaultsTest.aDamagedNoteCostsNeitherABackupNorAnExportTheirPhoto`, and in `UnitFilesOnDiskTest`, `aNoteIsMendedFromItsRecordWhicheverByteIsDamaged` and `aNoteThatCannotBeExaminedDoesNotPassForSaved`.

**Cost.** None. Notes have no checksum, so damage that parses, in the note of a queued record, still leaves its file unsaved, which `flush` reports.
