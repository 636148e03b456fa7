# A go on a road whose closure is in the unit's own outbox

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** The unit had reported the road closed, with no hub in reach, and then decided on it.

**Cause.** Only a take demanded queued records, and the unit was opened only after the read.

**Fix.** The unit is opened first, and every read must hold its queued records on the judged keys. See [reading
and then writing](../read-then-write.md).

**Test.** `OwnRecordsTest.aQueuedClosureStopsAGoAndAQueuedNoteDoesNot`. It fails without the fix. The
script exits with 0.

`StaleProofTest.aDispatcherIsToldOfItsOwnReportThatNoHubHas` relied on this bug: its queued report closed the
judged road, and `decide` did not send it. That report is now on another road, and the unit's only hub is down.
The assertion is the same.

**Cost.** `decide` has the unit open during its read, so other commands on that folder wait unless `muster unit`
runs.
