# A sealed photo is lost after a restore

Status: fixed

**Found by** the script `phones/sealed-photo-lost-after-restore`, on release 0.4.0.

**How it showed.** A record was saved, its photo was not, and the unit was restored. The phone's retry got 201, and the entry's photo could never be fetched.

**Cause.** The retry was a repeat with a new ciphertext, while the entry that counts listed the first.

**Fix.** The unit finds the first record in its log, and learns that its file is lost. A new entry with the phone's copy supersedes it.

**Test.** `PhoneReportsModelTest`.
