# `carry` counts a retry twice if 0.1 had dropped its first use

Status: fixed

**Found by** an independent test of the latest fixes, as a lead, at 8612e94f.

**How it showed.** On real processes: 0.1 appends a waybill of 500 and then 300 MB, so that the outbox drops the waybill. After the
upgrade the app retries it. The unit is revoked just before the retry, and carried. The sum is 1,000.

**Cause.** `carry` took it that the table of ids has all that were dropped. 0.1 had no table, and a damaged one is filled again only
from the records that are kept.

**Fix.** The table is trusted only if it has the id of the log's first record. Otherwise `carry` reads the records that stand at `--hub`,
as it does after a restore. A flag in the table would say nothing of those that 0.2 began.

**Cost.** A unit that has dropped records, gave its first record no id and has ids past the cut-off needs `--hub`, and its log is read there.

**Test.** `ExportIngestTest.aRetryIsLeftOutThoughItsFirstUseWasDroppedBeforeIdsWereNoted`, which fails without the fix.
