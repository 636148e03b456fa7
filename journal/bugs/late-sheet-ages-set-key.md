# A late report that agrees with a fresh one makes the key old

Status: open

**Found by** an independent test of clients, at d230d364.

**How it showed.** A unit reported a road open, and then imported a survey of the day before that said so too. `@age<=6h` was a no-go.

**Cause.** A `set` value is dated by its candidates, and a unit's candidate is its last record, whatever its time.

**What was tried.** The Newest query dated a `set` value by the newest record that agrees with its branch's last. That passed this case, and
[gave a wrong go](mended-date-still-gives-go.md), so it was undone. A late report and a mended date leave the same records, and no rule of
the merge can tell them apart. Only `import` knows whether the file is the same. Having it leave out another file's older row that agrees was not tried.

**Test.** `OwnRecordsTest.aLateReportThatAgreesLeavesARoadAsYoungAsItWas`, expected to fail. It appends the records, so a fix in `import` must change it to import them.
