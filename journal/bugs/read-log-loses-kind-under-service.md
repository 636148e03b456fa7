# The log lost text that is not ASCII under the service

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** A kind in Cyrillic was logged as question marks.

**Cause.** The handler used the locale's encoding, and the service has no locale.

**Fix.** The log is always UTF-8.

**Test.** `JsonLogTest`. The test fails without the fix. The script exits with 0.

**Cost.** None.
