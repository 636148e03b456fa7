# A late report that agrees with a fresh one makes the key old

Status: fixed

**Found by** an independent test of clients, at d230d364.

**How it showed.** A unit reported a road open, and then imported a survey of the day before that said so too. `@age<=6h` was a no-go.

**Cause.** A `set` value was dated by its candidates, and a unit's candidate is its last record, whatever its time.

**Fix.** The Newest query, which dates a sum, now dates a `set` value too. It gives the newest record since the last superseded one on a
branch, if that says what the branch's last one says. If it says something else, the key is in doubt as before. Having `import` leave the
late row out would have done nothing for `append`.

**Limit.** As for sums, a report from a clock that was fast dates the value once its time has come, unless it is superseded.

**Test.** `OwnRecordsTest.aLateReportThatAgreesLeavesARoadAsYoungAsItWas`, seen to fail without the fix. `IndexTest` holds the index to the merge.
