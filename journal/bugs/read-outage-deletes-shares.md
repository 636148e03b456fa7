# A spell of read errors made a hub delete sound shares

Status: fixed

Found by the script `saved/read-outage-deletes-shares`, of the independent check of bce50d03.

**How it showed.** With one of two holders destroyed, reads at the other failed for some seconds while a reader asked. It deleted the only shares.

**Cause.** `ShareDisk` gave null for a failed read as for wrong bytes, and a share that failed was deleted so that peers would see the lack.

**Fix.** A failed read is an exception. A share that fails is kept, and left out of lists and receipts, which shows peers the same lack. The part that failed is read again at each lap and each request. A corrupt share is kept too, since its other stripes still serve.

The same mistake was in three more places. `ShareFiles.commit` deleted the share that a failed commit would have replaced. `ColumnFiles` deleted a column of records at any read error. And `fetch` said 404 when a hub could not read its share or did not answer, where it now says 503.

**Test.** `ShareDiskFaultsTest.theLastShareOutlastsASpellOfReadErrorsAndIsNotCalledAbsent` and `sharesThatHaveRottedInDifferentStripesMendEachOther`, `ShareFilesTest`, `SampleTest.aColumnFileWithAnyByteWrongOrCutShortIsThrownAway`.

**Cost.** Flaws are known only in memory, so after a restart a corrupt share is listed until it is next read.
