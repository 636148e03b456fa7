# A record is called `unavailable` though a hub in reach has it

Status: fixed

**Found by** the independent test of sampling at f41f734.

**How it showed.** That hub had damage elsewhere in the log.

**Cause.** Such a hub was taken to hold none of the log.

**Fix.** It is asked after the sound ones, to code the record and to give its columns.

**Test.** `VerdictsTest.aRecordIsNotLostWhileAHubWithDamageElsewhereInItsLogHasIt`. The script `damaged-peers-count-as-empty` now exits with 0.
