# A replaced version of a sheet came back with no `--new-version`

Status: fixed

**Found by** following the manual on real processes, before 0.4 was released.

**How it showed.** One unit replaced version 1 by version 2. Another imported its stale version 1 with no hub, which put the keys in doubt, and then again with `--hub`.
Version 1 won, and the doubt was gone. The doubt itself advised `--new-version`, which without `--hub` changes nothing.

**Cause.** The importer asked whether a version had been replaced only if no standing record had that version, and the stale copy's own record had.

**Fix.** It asks whenever a standing record follows that version. The doubt advises `--hub`.

**Test.** `NamedSheetsTest.aStaleCopyDoesNotEndItsOwnDoubtByBeingImportedAgainWithAHub`.
