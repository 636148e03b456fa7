# A gap that a restore skipped can be neither filled nor carried past

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** New records stayed `accepted`, `flush` gave no reason, and `carry` refused.

**Cause.** `carry` took the outbox to be whole from its first record, but a restore leaves a hole in it. A fill
stopped at the hole too, and only trimmed records were reported as lacking.

**Fix.** `UnitLog.keptFrom` answers for any position. A fill goes on after a hole, the unit reports the gap with
the way out, and `carry` names the hole and goes on.

**Test.** `RestoreTest.aFillPassesOverWhatARestoreSkipped`, and the test of
[carry-refuses-restored-unit](carry-refuses-restored-unit.md). It fails without the fix. The script exits
with 0.

**Cost.** None.
