# An export through a link left the old backup

**Found by.** A tester, with the script `saved/export-through-link-leaves-old-backup`.

**How it showed.** It replaced the link and said "Wrote". The backup disk kept the old file.

**Cause.** `NewFile` renamed over the path as given.

**Fix.** `NewFile` and the `-o` of tokens write behind the link, and refuse one that leads nowhere, as when a disk is not mounted. The
attachments lie beside the real file.

**Test.** `ExportFaultsTest.anExportThroughALinkLandsBehindItWithItsPhotos`.

**Cost.** None.
