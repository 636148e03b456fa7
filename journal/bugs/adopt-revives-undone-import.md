# `--adopt` brought back an undone import

**Found by** the script `adopt-revives-undone-import`.

**How it showed.** The sum had the 500 of a file that was taken back.

**Cause.** As [adopt-revives-revoked-records](adopt-revives-revoked-records.md).

**Fix.** The same.

**Test.** `AdoptionTest.aSumThatHasLostARecordOrHasAnotherDoubtIsLeftOut`. It loses its record by a revocation.

**Cost.** Nothing.
