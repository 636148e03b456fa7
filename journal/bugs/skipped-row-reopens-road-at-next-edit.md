# A skipped row came back at the next edit

**Found by** a tester's script, `skipped-row-reopens-road-at-next-edit`.

**How it showed.** `--older skip` left a stale row out of one version. At the next it reopened the road, though `--hub` was given.

**Cause.** The outbox had all the rows of the last version, so the hub was not asked. The skipped row was only in another unit's version, and passed for new.

**Fix.** If the last version left rows out, the hub is asked. A row that no version has may have been skipped from the start, so it too may not replace the unit's own report unasked.

**Test.** `ImportedReportsTest.aSkippedRowOfAnotherUnitsVersionStaysOut`. **Cost.** Such an import reads the kind's history.
