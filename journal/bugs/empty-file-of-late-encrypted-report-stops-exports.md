# Late encryption never sent an empty file

**Found by** a tester, with the script `empty-file-of-late-encrypted-report-stops-exports`.

**How it showed.** Each `export --since` of a chain left one attachment out, and exited with 3. Nor could `fetch` find that file.

**Cause.** An empty file and its ciphertext have one hash, so the copy's note had the name of the original's. Deleting the plain file deleted both. The first guess was the hub's search for encrypted copies, and a fix in `export` only hid the symptom.

**Fix.** A copy lists an empty file as it was.

The same tester saw that a request with no `open` got an erasable copy decrypted, which an `export` of 0.4.0 would store for good. Only `open=true` now leads from a plain hash to its copy.

**Test.** `AwayUnitTest.anEmptyFileIsStillSent` and `soDoesOneThatNeverHeardOfTheAcceptance`.

**Cost.** The type of that empty file stays in the clear, and it is listed last.
