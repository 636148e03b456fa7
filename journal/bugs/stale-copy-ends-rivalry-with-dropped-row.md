# A stale copy ends a rivalry, and keeps a row that the rival had dropped

Status: open

**Found by** `ClerksModelTest`, habit `ROUGH_APART`, seed 108.

**How it showed.** With no hub, one clerk dropped a row from a dated ledger and accepted the list. Her version was a rival of the other's, so the key was in doubt. The other then imported her own copy, which still had the row, with `--hub`. Nothing was listed, the doubt ended, and water was 110 for 100.

**Likely cause.** `VersionCheck.compare` passes a row that either rival has. It does not tell a row that the other never had from one that it dropped.

**Not yet tried.** List a row that one rival lacks, if a version which that rival follows had it.

**Test.** `VersionCheckTest.aRowThatARivalHasDropped`, which is expected to fail. Its story gave 110 for 100 on three real hubs too. For the random one, give `-Dledger.first=108 -Dledger.seeds=1`.
