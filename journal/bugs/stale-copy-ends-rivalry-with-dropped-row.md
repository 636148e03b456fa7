# A stale copy ends a rivalry, and keeps a row that the rival had dropped

Status: fixed

**Found by** `ClerksModelTest`, habit `ROUGH_APART`, seed 108.

**How it showed.** With no hub, one clerk dropped a row from a dated ledger and accepted the list. Her version was a rival of the other's, so the key was in doubt. The other then imported her own copy, which still had the row, with `--hub`. Nothing was listed, the doubt ended, and water was 110 for 100.

**Cause.** `VersionCheck.compare` passed a row that either rival had. It did not tell a row that the other never had from one that it dropped. A rival undo was not looked at. Nor was another unit's import of the very same version, though it may have dropped a row on its way there.

**Fix.** `EarlierRows` knows the parts that each rival has, and those of the versions that it follows. A row is listed if some rival, or undo, had it and has it no more. The history of every standing import of the last version is read.

**Test.** `VersionCheckTest.aRowThatARivalHasDroppedButNoneThatItNeverHad` and the two after it, and the habit `RIVALS` of `ClerksModelTest`.
