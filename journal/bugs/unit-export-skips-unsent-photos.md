# A unit's export left out unsent photos

**Found by.** A tester, with the script `saved/unit-export-skips-unsent-photos`.

**How it showed.** `export` and `ingest` exited with 0, and the photos were in neither the export nor any hub.

**Cause.** It copied only the files of the records in the export. A unit also has files of records that it has trimmed, or that its
predecessor wrote.

**Fix.** The export lists the unit's unsent files before its own file appears, and `ingest` and `verify` go by that list too. If a listed
file is lacking, the same command may be run again to copy it.

**Test.** `AttachmentsTest.aUnitsExportHasTheUnsentFilesOfRecordsThatItNoLongerKeeps`.

**Cost.** None.
