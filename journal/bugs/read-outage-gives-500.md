# A read during an outage of the disk gets 500

Status: fixed

**Found by** the independent test of the core at 9e082f60, as a lead.

**Cause.** Queries and audits turned a failed read of records into 503. One while a proof was built, or on any other route, counted as the hub's own error.

**Fix.** The router answers 503 for both.

**Test.** `ApiServerTest.aDiskThatGivesNoReadsIsAReasonToAskElsewhereAndNoInternalError`.

**A second look.** That test's run of seed 7202 had two such answers among 29,423 reads, both at the hub whose disk gave 334,701 errors. Its logs are gone, so that
they had this cause is likely, and not shown. With the fix, the same seed and kinds of fault gave 28,313 reads, 218,335 errors of the disks, 35 answers of 503 and none
of 500. Nor did 8,850 requests with odd parameters and bodies give one, at every route of a hub but the stream and sampling.

By the code, a hub now answers 500 only for a broken invariant, or a store that is closed under a read. A unit does so only if an append's sync failed, so that it cannot
say whether the records are written. That is [documented](../../docs/reference/writing.md), and right.
