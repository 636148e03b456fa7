# `carry` counts a retry twice if a restore skipped its first use

Status: open

Found by reading the code while carry-after-unit-restore was fixed.

**How it showed.** A unit writes a record with an id, is restored from before that, and retries the record. If
the cut-off falls between the two, the carried retry counts beside the first.

**Cause.** No folder knows the first use. Only the hubs have it, and a unit has no right to read them.

**Where it stands.** `carry` now warns when it carries ids past such a hole. A fix needs a way for a unit to
read its own old records from a hub.

**Test.** `ExportIngestTest.aRetryOfARecordThatARestoreSkippedIsNotCarried`, which is expected to fail.
