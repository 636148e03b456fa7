# A unit's export is unusable after any change of the roster

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** `export UNITDIR` gave no file that could be ingested.

**Cause.** It paired the newest roster with the seal of the first.

**Fix.** `UnitFolder` keeps the seal with its roster.

**Test.** `ExportIngestTest.aUnitThatHasLearnedOfARosterChangeCanStillExport`. It fails without the fix.
The script exits with 0.

**Cost.** None.
