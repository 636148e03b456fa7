# `resolve` mostly leaves the doubt beside a busy unit with a slow clock

Status: fixed

**Found by** an independent test of the fix of [late-waybills-backdate-count](late-waybills-backdate-count.md), which caused it.

**How it showed.** A unit whose clock was a minute slow added 260 records a second. 8 of 10 resolves left the sum in doubt.

**Cause.** The count was dated by that unit's head in the second read. A record that was dated, but not yet durable, when that head was signed passed for older than the count.

**Fix.** The count was made at the start, so the time since then is taken off the head's. A unit with a right clock has the same margin. On real processes, 0 of 10 now left the doubt, at 360 records a second.

**Cost.** A record that such a unit backdates into that margin passes for a new one.

**Test.** `OwnRecordsTest.alsoIfItsRecordsAreDatedBeforeHeadsThatLackThem`, seen to fail without the fix.
