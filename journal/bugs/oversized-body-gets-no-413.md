# An oversized body could get a reset in place of 413

Status: fixed

Found by the independent test of readers at f41f734, as a lead.

**How it showed.** It was read in the code.

**Cause.** The hub closed the connection with input unread.

**Fix.** After a 413 it discards what comes, and closes after 2 s of silence. Only a request with a token gets
that far.

**Test.** `ApiServerTest.anOversizedBodyThatIsSentAnywayStillGetsItsRefusal`. It fails without the fix.

**Cost.** None.
