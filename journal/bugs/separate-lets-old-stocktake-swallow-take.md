# `--separate` let an old stocktake swallow a take

**Found by** a tester's script, `separate-lets-old-stocktake-swallow-take`.

**How it showed.** A count from before its proof was imported with no refusal.

**Cause.** `--separate` implied `--older keep`, which the manual never said.

**Fix.** It no longer does.

**Test.** `RepeatedImportsTest.separateLetsNoOldRowWin`. It replaces the `--separate` case of `ImportedReportsTest.anOldSheetWinsIfTheUserSaysSo`, which demanded the bug.

**Cost.** A script that relied on it must add `--older keep`.
