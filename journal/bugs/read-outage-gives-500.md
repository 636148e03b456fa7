# A read during an outage of the disk gets 500

Status: fixed

**Found by** the independent test of the core at 9e082f60, as a lead.

**Cause.** Queries and audits turned a failed read of records into 503. One while a proof was built, or on any other route, counted as the hub's own error.

**Fix.** The router answers 503 for both.

**Test.** `ApiServerTest.aDiskThatGivesNoReadsIsAReasonToAskElsewhereAndNoInternalError`.
