# Ingesting a unit's export published a change that `submit` had refused

Status: fixed

Found by the script `service/unit-export-turns-on-release`, of the independent check of bce50d03.

**How it showed.** A unit had joined with a change that turned on release 0.4 too early. Its export was ingested, and proving stopped.

**Cause.** `ingest` took every export's roster for published. A unit's need not be.

**Fix.** Unless a file shows that it is a hub's, `ingest` takes only as much of its roster as passes `SubmissionCheck`, takes the records that it can, and exits with 1. Checking every export was no option, since a site with no link must take published changes. Files name no source, but a unit's has one log and no peaks before its first run. A hub's now always has those peaks, also at position 0, which every release can read.

**Test.** `OperatorTrustTest.norDoesIngestingTheExportOfAUnitThatJoinedWithIt` and `butASiteWithNoLinkTakesAChangeFromAHubsExport`.

**Cost.** In a cluster where only one unit has written, a hub's export is checked too if it has no records, or is a full one by an earlier release.
