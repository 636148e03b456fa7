# A retry of a protected record was called saved, while the listed photo was lost

**Found by.** A tester, with the script `saved/protected-retry-lists-lost-photo`.

**How it showed.** A unit died between saving a record and its photo, and was restored. The retry exited with 0. The answer listed a
ciphertext that nobody had.

**Cause.** A retry encrypts its file under a new key, but the first record counts. The restored unit did not even know that the id was used.

**Fix.** Before it takes a record with an id, a unit reads the ids that it missed. `RetryCheck` then asks about the files of the first
record. If one is lost, the append is refused, and the message gives the record to supersede. Writing that successor unasked was rejected:
it would bring back a report that has since been corrected, or add again a delivery that has been counted.

**Test.** `RestoredUnitTest.anIdThatOnlyItsOtherCopyUsedIsTaken`. The refusal is now needed only for records of 0.4.0, since
[a retry makes the same ciphertext](offline-protected-retry-lists-lost-photo.md). That page names the tests.

**Cost.** Such an append can wait a few seconds for a hub.
