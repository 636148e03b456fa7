# A retry of a form with no time reopens a road

Status: fixed

**Found by** the script `phones/undated-retry-reopens-road`, on release 0.4.0.

**How it showed.** A form had no `end` row. Its earlier "open" came after its "closed", and replaced it.

**Cause.** The arrival stood in for the phone's clock.

**Fix.** Such a report ends none, and is ended only by one that was made after it arrived. See [the design](../notes-from-the-log.md).

**Test.** `SubmissionsTest.aReportWithNoTimeEndsNoneAndIsEndedOnlyByALaterOne`.

**Cost.** With such a form, each change of a value needs `muster resolve`.
