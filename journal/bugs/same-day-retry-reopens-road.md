# A retry reopens a road that was closed on the same day

Status: fixed

**Found by** the script `phones/same-day-retry-reopens-road`, on release 0.4.0.

**How it showed.** A form took its time from a date. The earlier "open" came after the "closed", and replaced it.

**Cause.** Both had one clock, and arrival broke the tie.

**Fix.** The phone's clock for a date is the form's finish. Forms that are finished on later days share the date's last hour, in order. The finish alone would let Monday's report, typed late, end Tuesday's.

**Test.** `SubmissionsTest.reportsOfOneDateAreOrderedByWhenTheyWereFinished`.
