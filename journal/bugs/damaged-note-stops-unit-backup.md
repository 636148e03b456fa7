# One damaged note of an attachment stops a unit's backup

Status: open

**Found by** a tester's script, `damaged-note-stops-unit-backup`.

**How it shows.** `backup` and `export` name the note, exit with 1 and write no records. Release 0.4.0 wrote them.

**Cause.** `AttachmentFolder.unsaved` throws on a damaged note, and both commands now call it before their output is in place.

**Test.** None in the repository.
