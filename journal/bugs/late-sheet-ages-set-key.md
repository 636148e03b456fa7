# A late report that agrees with a fresh one makes the key old

Status: fixed

**Found by** an independent test of clients, at d230d364.

**How it showed.** A unit reported a road open, and then imported a survey of the day before that said so too. `@age<=6h` was a no-go.

**Cause.** A `set` value is dated by its candidates, and a unit's candidate is its last record, whatever its time.

**What was tried.** The Newest query dated a `set` value by the newest record that agrees with its branch's last. That passed this case, and
[gave a wrong go](mended-date-still-gives-go.md), so it was undone. A late report and a mended date leave the same records, and no rule of
the merge can tell them apart.

A fix in `import` was then built in its narrowest form. After an older row that agreed with the unit's last report, it said that report again, unless that came from an import too, and so might be
the same sheet under another name. On real processes this case became a go. But the very same commands are given when a survey three days old is typed in with no time, and its sheet is imported afterwards to
date it. That gave `@age<=6h` a go, "8 s ago", where there is now the right no-go. Leaving the row out would do the same. So it was not kept.

**Fix in 0.4.** The importer asks: a row older than the unit's own report is refused even if they agree. `--older skip` is the late survey, and
`--older keep` the mended date. An app that appends such a report itself still ages the key, which errs toward a no-go and is a stated limit.

**Test.** `ImportedReportsTest.anOldSheetNeitherHidesNorAgesALaterReport`, and `OwnRecordsTest.aLateSheetThatAgreesLeavesARoadAsYoungAsItWas` with real hubs.
