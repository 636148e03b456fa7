# A protected retry that is queued with no link hides a lost photo

Status: open

**Found by.** Reading the fix of [the case with a link](protected-retry-lists-lost-photo.md).

**How it showed.** The retry is queued, and a later `flush` exits with 0. The answer lists the first record's ciphertext, which nobody has.
The retry's photo is saved, but only the history shows it.

**Cause.** `RetryCheck` needs a hub to learn of the first record and its file, and a unit with no link must still write.

**Fix.** None yet. `flush` could repeat the check for such records once they are saved. Or an answer could list the files of a record's
repeats, which needs a new merge rule.

**Test.** `RestoredUnitTest.norDoesOneThatWasQueuedWithNoLink`, which is expected to fail.

**Cost.** None.
