# An old import, run again after the upgrade, hides a later sheet

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** Water went from 20 back to 1,400.

**Cause.** 0.2 makes other records of that file than 0.1 did, so they were new rows, and sheets with no times were
not compared.

**Fix.** The file is older than the later sheet, and is refused for that, as in
[older-sheet-hides-newer](older-sheet-hides-newer.md). Matching by cells alone would have blocked a second import
with a corrected option.

**Test.** `ImportHistoryTest.aRowIsAsOldAsItsFileAndHidesNoNewerSheet`. The script
`reimport-after-upgrade-revives-old-value` now exits with 0.
