# A carried decision was invalid

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** `carry` moved a decision to the unit's new key, and `verify` called every file with it
invalid.

**Cause.** The decision bears the old key's signature, and only the key of the log's own unit was tried.

**Fix.** The keys of revoked units are tried too, and the first line then says that a revoked key signed it,
since a thief may have that key. Signing again in `carry` would have left those that are already carried
invalid.

**Test.** `DecisionAuditTest.aCopyOfADecisionHoldsOnlyIfItsKeyIsRevokedAndThenSaysSo`. The test fails
without the fix. The script exits with 0.

**Cost.** A forged decision costs one signature check for each revoked unit.
