# Empty protected files were never saved

**Found by.** A tester, with the script `saved/empty-protected-files-never-saved`.

**How it showed.** Past 64 of them, `flush` exited with 3 for good.

**Cause.** All empty ciphertexts have one hash, and each protected record had its own share of it. A hub tells of only 64 shares of a file.

**Fix.** An empty file has nothing to erase, so all records of a kind share one coding of it, as for a plain file. Refusing the file was
rejected, since a failed camera must not keep a casualty report out.

**Test.** `AttachmentsTest.emptyFilesOfManyProtectedRecordsAreSaved`.

**Cost.** A hub of 0.4.0 refuses such an upload until it is upgraded.
