# After the upgrade, a retry of a protected record was refused as another record

**Found by** reading `Encrypter` beside that of 0.4.0. It was never released.

**How it showed.** The unit said that a different record had the id. An app that then sent it under a new id would count it twice.

**Cause.** The retry digest grew from 16 bits of the content to 64, so no retry stated the digest that 0.4.0 had stored.

**Fix.** If the first record has the digest that 0.4.0 would give this one, the retry states that too. A phone's edit is never passed over on those 16 bits.

**Test.** `RestoredUnitTest.aRetryOfWhatRelease040EncryptedCountsOnceButCannotStandInForALostFile`.

**Cost.** Under an id that 0.4.0 used, one changed value in 65,536 still passes for a retry.
