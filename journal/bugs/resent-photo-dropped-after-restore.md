# After a restore, a unit called a lost photo saved and threw its last copy away

**Found by** a tester, with the script `resent-photo-dropped-after-restore`.

**How it showed.** A photo was saved, and the cluster was then restored from an older export. A phone that still had the form sent it again and got 201, though no hub had the photo.

**Cause.** `saved-files` held bare hashes for good. Receipts for records stop counting at a forced change, and these marks did not. They also named no kind, though hubs keep a file apart for each.

**Fix.** A mark is a hash of the file, its kind and the last forced change in the roster by which its receipts were checked. With no mark the unit asks a hub, and takes the phone's copy.

**Test.** `UnitFilesOnDiskTest.receiptsCountOnlyForTheirKindAndUntilALossIsDeclared`. The script exits with 0 after the fix.

**Cost.** 32 more bytes for each file, and after a forced change a retry needs a link. A unit that has yet to hear of that change still goes by its marks, as it does by its records' receipts.
