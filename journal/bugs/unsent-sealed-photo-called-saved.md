# An unsent protected photo was called saved after a restart

**Found by.** A tester, with the script `saved/unsent-sealed-photo-called-saved`.

**How it showed.** `Attachments.isSaved` gave true with every hub down.

**Cause.** A file counted as saved if the unit had no note of it, and the notes name only the ciphertext.

**Fix.** A file is saved only if it has a mark, which is written once its receipts are checked. See [what a writer is
told](../what-a-writer-is-told.md).

**Test.** `RestoredUnitTest.aProtectedFileIsNotCalledSavedForBeingUnknown`.

**Cost.** After a restart `isSaved` stays false for a protected file, and for one that 0.4.0 saved. `Unit.awaitOutcome` knows both by the
position of the record.
