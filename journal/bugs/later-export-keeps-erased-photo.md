# A repeated export kept an erased photo

**Found by.** A tester, with the script `privacy/later-export-keeps-erased-photo`.

**How it showed.** A nightly export under one name left the ciphertext in its folder after the erasure.

**Cause.** Erased attachments were passed over, and nothing was ever deleted.

**Fix.** The export deletes each copy that only erased records name, and exits with 3 if it cannot.

**Test.** `ExportFaultsTest.anErasablePhotoNeverComesOutAsCiphertextAndLeavesARepeatedExport`.

**Cost.** None.
