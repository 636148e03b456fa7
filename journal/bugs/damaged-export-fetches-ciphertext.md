# `fetch` wrote a ciphertext from a damaged export

**Found by.** A tester, with the script `saved/damaged-export-fetches-ciphertext`.

**How it showed.** With a bad byte in the roster, it said "with the right hash" of a file that was not the photo.

**Cause.** A roster that could not be read counted as one that protects no kind.

**Fix.** A file is plain only if the roster of the export beside it can be read and says so. Otherwise the records are checked, and the
damaged file is named.

**Test.** `ExportFaultsTest.anErasablePhotoNeverComesOutAsCiphertextAndLeavesARepeatedExport`.

**Cost.** `fetch` also refuses a plain photo beside such a file. The copy can be opened as it lies.
