# The same file again reopened a road that had been skipped

Status: fixed, before any release

**Found by** a tester's script, `same-file-again-reopens-skipped-road`.

**How it showed.** After `--older skip`, the untouched file was imported with no such option, as an hourly job would. Its stale row reopened the road.

**Cause.** A file with the same cells as the last was taken for a statement that all are true now.

**Fix.** That does not hold for the rows that the last version left out. At first it held for none of such a file, which [dropped a closure](road-cannot-close-again-after-skip.md). Asking whether the file had been saved since would have mended the script, but a job that writes the file anew each hour would still have reopened the road.

**Test.** `ImportedReportsTest.aFileWithASkippedRowIsRefusedAgainWithoutThatOption`. **Cost.** To make such a row count again takes `--older keep`.
