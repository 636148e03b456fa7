# A change that was never submitted altered an archive

**Found by.** A tester, with the script `saved/unsubmitted-change-alters-archive`.

**How it showed.** A signed revocation lay among the backups, and `query FOLDER` left out that unit's saved records.

**Cause.** A change has the format of an export, and the newest roster of all files won.

**Fix.** In a folder with exports, a change is named and passed over. Named together with exports, it is refused.

**Test.** `ExportFaultsTest.aChangeThatWasNeverSubmittedAltersNoAnswer`.

**Cost.** None.
