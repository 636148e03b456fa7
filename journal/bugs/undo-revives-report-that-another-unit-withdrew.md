# With no `--hub`, an undo brings back a report that another unit had superseded

Status: open

**Found by** the fixing of `undo-revives-withdrawn-report`.

**How it showed.** u1 reports R1 open, u0 supersedes that, u1 imports R1 closed and undoes it. R1 is open again,
with its old time.

**Cause.** A unit holds only its own log. The earlier report is said again under a new record id, which nothing
supersedes.

**Where it stands.** `--hub` gives the right result. Demanding it for every undo that restores a report would refuse
an ordinary undo in the field. A fix that needs no hub is a merge rule by which a restatement names its original,
and falls with it. That has not been tried.

**Test.** `ImportHistoryTest.norWithNoHubOneThatAnotherUnitWithdrew`, expected to fail.
