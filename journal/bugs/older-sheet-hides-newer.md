# Last week's sheet hides today's

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** With no `--time`, the later import won.

**Cause.** Rows were dated at their import, so two such imports were never compared.

**Fix.** Rows have their file's time, and are always compared.

**Test.** `ImportHistoryTest.aRowIsAsOldAsItsFileAndHidesNoNewerSheet`. The script `older-sheet-hides-newer` now
exits with 0.
