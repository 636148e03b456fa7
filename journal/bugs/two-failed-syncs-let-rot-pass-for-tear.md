# After two failed syncs, rot passed for a torn write

Status: fixed

Found by the script `saved/two-failed-syncs-let-rot-pass-for-tear`, of the independent check of bce50d03.

**How it showed.** After two failed syncs, `synced` never advanced again. A power cut and one rotten bit then made the hub drop a saved record, and say `complete`.

**Cause.** The file is replaced when a write to it fails. If the rename worked and the sync of the folder did not, the hub went on writing to the old file, which had no name.

**Fix.** A handle that has failed is never written again. Every write replaces the file until one replacement has wholly worked.

The store's other replacements keep no handle (`Checkpoint`, `KeySummary`) or close it first (`SegmentFiles.replaceFrom`), and its other retries write all their bytes again. Two places outside it trusted a name after a failed sync of its folder. `FolderDisk` now removes a folder that it could not make durable, which has no test. `ShareFiles` does not vouch for such a share.

**Test.** `StoreFaultTest.theSyncedEndStillAdvancesAfterAnyTwoFailedCalls`. The earlier tests failed one call at a time, or every sync, which stops a replacement before its rename. Also `ShareFilesTest.aShareWhoseFolderWasNotSyncedIsNotVouchedForUntilItIsWrittenAgain`.

**Cost.** None.
