# Asking again after a lost reply records a no-go

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** The first go had itself made the stock too low.

**Cause.** A used ref showed only when a second go was appended.

**Fix.** The ref is looked up before anything is judged, in the outbox and at the hub.

**Test.** `OwnRecordsTest.aRefTakesOnceWhateverIsRestoredAndARetryIsNeverANoGo`. It fails without the fix.
The script exits with 0.

**Cost.** None.
