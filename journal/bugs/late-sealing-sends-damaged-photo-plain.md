# Late sealing sends a damaged photo in the clear

**Found by** a tester, with the script `late-sealing-sends-damaged-photo-plain`. It was never released.

**How it showed.** A queued photo had one bad byte when its unit heard that the kind was sealed. The sealed copy listed the plain hash, and the unit uploaded the plain bytes, which the hub refused.

**Cause.** `Protector` took any file that it could not encrypt for one that had been sent already. So the plain file kept its note.

**Fix.** A file that has a note and is damaged or missing is lost. The copy lists a stand-in with a random hash, and hides the plain hash. The plain file is deleted.
The stand-in has a note, so the unit goes on saying that the file is lost. A file that cannot be read may yet be sound, so its record waits.

**Test.** `AwayUnitTest.aDamagedOrMissingFileIsCalledLostAndNothingOfItLeaves`.

**Cost.** A retry with the same id is still refused, with the advice to use a new id and `supersedes`. The record must list the hash of the ciphertext, which cannot be worked out without the sound bytes.
To wait for them would hold back every later report. To encrypt the damaged bytes would call a wrong photo saved.
