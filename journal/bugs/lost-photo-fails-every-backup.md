# A photo that never arrived failed every backup

**Found by.** A tester, with the script `saved/lost-photo-fails-every-backup`.

**How it showed.** A unit was destroyed between its report and its photo. No `export` or `verify` exited with 0 again.

**Cause.** Every attachment that a record names was demanded for good.

**Fix.** An attachment is given up, by hash, if its unit is revoked and enough hubs say that they have no share. See [the
design](../evidence-in-exports.md).

**Test.** `ExportFaultsTest.aPhotoThatNeverArrivedIsGivenUpOnceItsUnitIsRevokedAndEnoughHubsSaySo`.

**Cost.** Nobody signs the list `given-up`, so whoever holds an archive can add a revoked unit's photo to it. `verify` names all that it
excuses.
