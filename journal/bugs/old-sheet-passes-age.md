# A week-old sheet meets `@age<=6h`

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** `decide` gave a go.

**Cause.** Rows with no `--time` were dated at their import.

**Fix.** They have their file's time, or now if that is in the future.

**Test.** `ImportHistoryTest.aRowIsAsOldAsItsFileAndHidesNoNewerSheet`. The script `old-sheet-passes-age` now exits
with 0.
