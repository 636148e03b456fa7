# A unit forgets what a hub has accepted, and forks its log

Status: fixed where the unit has heard of the acceptance. Otherwise the key is still contested

**Found by** a review of 0.5.0, with the script `resealed-report-revives-older-one`.

**How it showed.** A cut-off hub accepted "R1 open", and the unit lost power. After a rotation it replaced that record with a copy, and R1 was contested by the unit's earlier "closed".

**Cause.** An acceptance was noted durably only for records with files and for imported entries, or at a clean stop. The merge takes each branch's last counted report, and a spare copy is not counted.

**Fix.** Nobody is told that a record is accepted until the unit's disk says so. A unit that nobody asks notes it after 2 s. See [knowing what has left](../knowing-what-has-left.md).

**What is left.** If the hub's answer never arrived, or the power failed within those 2 s, and the unit's next hub has the new protection but lacks the record, the log forks. No unit can tell that from a record that never arrived. Nothing counts twice, no go is wrong, and `resolve` ends the contest. A merge that let the spare copy replace the older report would change the values of every version of queries.

**Cost.** Two syncs when someone is told of a record that is accepted and not saved, and two every 2 s while records wait so. A quiet unit syncs once more after a save.

**Test.** `LeavingModelTest`, with both power cuts. Its `aLogDoesNotForkThoughAHubsAnswerIsLost` is expected to fail.
