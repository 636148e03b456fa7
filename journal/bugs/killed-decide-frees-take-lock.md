# A killed `decide --take` lets the next take miss it

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** The lock ended with the command, while `muster unit` was still writing its go.

**Cause.** Nothing checked that the log still ended where the second decision had seen it end.

**Fix.** The append is conditional, and a take that has landed meanwhile makes the unit decide again. See
[reading and then writing](../read-then-write.md).

**Test.** `OwnRecordsTest.aTakeThatLandsDuringTheReadIsCounted`. It fails without the fix. The script
exits with 0.

**Cost.** None.
