# A restored unit takes a stale copy of a sheet for the newest

Status: fixed before it was released

**Found by** a tester who followed the manual: back up, import two versions of a sheet, restore, flush, and import the first version again.

**How it showed.** The first version counted again, with no refusal and no doubt. The unit had moved up past both, so they were on its own branch and no rivals.

**Cause.** A unit refuses a version that it knows to be replaced, and a restored one knew of none. The first answer was a sentence in the manual, so that named
work would never need a hub. But the unit knows that it has skipped records, so there is something to be unsure of.

**Fix.** It asks for `--hub` once, or for `--new-version`, which needs no hub.

**Test.** `NamedSheetsTest.aRestoredUnitDoesNotTakeAStaleCopyForTheNewest`. Two tests that import at a restored unit with no hub now give `--new-version`, and
expect the same values as before: `exactlyOneVersionCountsWhateverBefallsTheUnits`, only after that refusal, and `norARetryOfARecordThatTheOutboxLacks`.
