# A protected retry that was queued with no link hid a lost photo

**Found by.** Reading the fix of [the case with a link](protected-retry-lists-lost-photo.md).

**How it showed.** The retry was queued, and a later `flush` exited with 0. The answer listed the first record's ciphertext, which nobody had.
The retry's photo was saved, but only the history showed it.

**Cause.** Each record encrypted its file under a random key, and the first record is the one that counts. `RetryCheck` needs a hub to refuse the retry.

**Fix.** The file of a record with an id gets a key that is derived from the unit's key, the id, the record's digest and the hash of the plain file. So a retry makes the same
ciphertext and brings it back, as in a plain kind, with or without a link and on any branch. A thief with the unit's key could already test a guess of the whole record against its digest.
The one thing new is that a right guess, which must include the file's SHA-256, then opens the file.

Two other ways were rejected. A check in `flush` could only report the loss. Listing the files of a record's repeats needs a new merge rule.

A first record that 0.4.0 wrote has a random key. A unit with a link still refuses that retry. With no link, the photo shows only in the history.

**Test.** `RestoredUnitTest.aRetryBringsBackAProtectedFileThatIsLost`, with and without a link. It replaces `aRetryDoesNotStandInForAProtectedFileThatIsLost` and `norDoesOneThatWasQueuedWithNoLink`,
which wanted an error where the photo can now be fetched. `aRetryOfWhatRelease040EncryptedCountsOnceButCannotStandInForALostFile` keeps the refusal.

**Cost.** A file is first encrypted as it is added, before its record is known. So it is encrypted twice, and takes twice its room for a moment. That was not timed.
