# A unit's backup passed a rotten photo

**Found by.** A tester, with the script `saved/unit-backup-passes-rotten-photo`.

**How it showed.** `backup` and `export` exited with 0, so a good older backup could be replaced.

**Cause.** Neither hashed what it copied. A failed `stat` also passed for an absent file.

**Fix.** Both hash each unsent file, and name one that is damaged. They still write everything else.

**Test.** `AttachmentsTest.aBackupOrExportNamesARottenPhotoAndTheExportCanBeFinished`.

**Cost.** A backup reads each unsent file twice.
