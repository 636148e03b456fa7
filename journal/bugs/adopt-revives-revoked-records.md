# `--adopt` brought back revoked records

**Found by** the script `adopt-revives-revoked-records`.

**How it showed.** A stolen device's 5,000 came back after its revocation.

**Cause.** The old proof's total was written unchecked.

**Fix.** The records within that proof must still add up to its total.

**Test.** `AdoptionTest.aSumThatHasLostARecordOrHasAnotherDoubtIsLeftOut`.

**Cost.** A read of each adopted sum's history.
