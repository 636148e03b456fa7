# An export went on after its token expired

Status: fixed

Found by the independent test of readers at f41f734, as a lead.

**How it showed.** It was read in the code.

**Cause.** A token was checked only as a request began.

**Fix.** Exports and audit streams check it again every 128 KiB, and break off so that they never look whole.

**Test.** `ApiServerTest.aLongReplyBreaksOffOnceItsTokenIsRevoked`. It fails without the fix.

**Cost.** A read of the token's file for each 128 KiB.
