# Renaming a successor switched off the guard of carried sheets

**Found by** a tester who read the code. It then showed on real processes.

**How it showed.** `roster revoke` refused to lower a cut-off past rows of a sheet without the successor's records. Once the successor had a new name, it no longer asked for them.

**Cause.** It looked for the successor by the old name.

**Fix.** It goes by the roster's list of each unit's predecessors, which a new name keeps.

**Test.** `ExportIngestTest.aCutOffIsNotLoweredPastRowsWithoutTheRecordsOfARenamedSuccessor`.

**Cost.** None.
