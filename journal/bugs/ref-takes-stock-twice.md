# A ref takes its stock again once `data/` is moved aside

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** One ref took 100 of 500 twice, with no doubt.

**Cause.** Subtractions had no request id, and only the outbox knew which refs were used.

**Fix.** Each subtraction has an id made from its ref and key, so hubs count it once. `decide` also looks for
the ref among the hub's decisions. A take of 0.2 has no such id, so only that look guards it.

**Test.** `OwnRecordsTest.aRefTakesOnceWhateverIsRestoredAndARetryIsNeverANoGo`. It fails without the fix.
The script exits with 0.

**Cost.** None.
