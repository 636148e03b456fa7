# A read that waits to be fresh outlives its token

Status: fixed

**Found by** an independent test of clients at f6152732, as a lead.

**How it showed.** It was read in the code. A token that was revoked during a wait of up to 60 s still got the answer, with records
that were written after the revocation.

**Cause.** The token was checked before the wait, and for a stream before each poll.

**Fix.** It is checked again once the reply, or a stream's page, has been made. An `ingest` that has taken effect still says so.

**Cost.** A second read of the token's file for each request, which was not timed.

**Test.** `ApiServerTest.aReadWhoseTokenIsRevokedWhileItWaitsGetsNothing`, which fails without the fix.
