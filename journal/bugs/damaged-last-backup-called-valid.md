# A chain whose last file was empty was called valid

**Found by.** A tester, with the script `saved/damaged-last-backup-called-valid`.

**How it showed.** With names that did not end in `.export`, `verify FOLDER` passed and `query` gave the older value.

**Cause.** A file that did not start like an export was dropped in silence.

**Fix.** A file also counts as an export if it has an `.attachments` folder, or is blank or unreadable and has the same ending as an export.
Any other is named, apart from proofs and JSON, and so is a folder of attachments with no export.

**Test.** `ExportFaultsTest.aFolderHidesNoDamagedExportWhateverItsName`.

**Cost.** An unrelated empty file with that ending makes the folder invalid. The message names it.
