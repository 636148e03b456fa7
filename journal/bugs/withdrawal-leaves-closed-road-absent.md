# A withdrawal leaves a closed road absent

**Found by** `PhoneReportsModelTest`, in about one story of 200.

**How it shows.** A phone sends "closed", and then an older "open". The office moves the "open" to another road, and nobody else has reported.
The road is then absent, in no doubt. `decide` gives no go, but no answer shows the closure.

**Cause.** A buried report was a `hidden_report` only if some candidate differed from it, and here there was no candidate.

**Fix.** In version 2 of a query, it is a row also if the key has no candidate: in `DeviceReportFinder.buriedIn`, the index and the second checker.

**Test.** `SubmissionsTest.aClosureIsHeardThoughTheOnlyOtherReportIsWithdrawn`. The fix and the mark "expected to fail" were written side by side, so the test then failed by passing.

**Cost.** One more doubt, on keys with no value.
