# A withdrawal leaves a closed road absent

Status: open

**Found by** `PhoneReportsModelTest`, in about one story of 200.

**How it shows.** A phone sends "closed", and then an older "open". The office moves the "open" to another road, and nobody else has reported.
The road is then absent, in no doubt. `decide` gives no go, but no answer shows the closure.

**Cause.** A buried report is a `hidden_report` only if some candidate differs from it, and here there is no candidate.

**Fix to try.** In version 2 of a query, make it a row also if the key has no candidate: in `DeviceReportFinder.buriedIn`, the index and the second checker.

**Test.** `SubmissionsTest.aClosureIsHeardThoughTheOnlyOtherReportIsWithdrawn`, which is expected to fail.
