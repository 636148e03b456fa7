# A row that one undo brought back survives its own import's undo

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** Both imports were taken back, and R1 was still open.

**Cause.** The row was said again with no request id, so nothing tied it to its import.

**Fix.** `Restatements` knows it by its content and time. That needs no new id, and so also finds those that 0.2
wrote.

**Test.** `ImportHistoryTest.aRowThatAnUndoBroughtBackGoesWithItsOwnImport`. The script `undo-leaves-row` now exits
with 0.
