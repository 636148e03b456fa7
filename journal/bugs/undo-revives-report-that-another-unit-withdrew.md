# With no `--hub`, an undo brings back a report that another unit had superseded

Status: fixed

**Found by** the fixing of `undo-revives-withdrawn-report`.

**How it showed.** u1 reports R1 open, u0 supersedes that, u1 imports R1 closed and undoes it. R1 is open again,
with its old time.

**Cause.** A unit holds only its own log. The earlier report was said again under a new record id, which nothing
superseded. The unit's folder is the same whether or not another unit has superseded the report, so only hubs can tell.

**First step.** A value whose newest candidate only repeats a settled report got the doubt `hidden_report`. It goes by time and content, so it
covers undos of 0.2. But the value was still there, and a read of a whole kind had no doubt.

**Fix.** A restatement names its original in its request id, and whatever supersedes the original supersedes it too. The index notes the original
among the restatement's own superseders, so other records cost no more to look up.

**Wrong guess.** We held that this needed a second version of every query. The version is in the record instead, as `restate1:`. The rule
does nothing at a frontier with no such record. The undos of 0.1 and 0.2 gave restatements no request id, and an app's would have to spell that word and the
hash of an earlier record of its own. So no root, answer or decision of theirs changes. A full audit by their `verify` can reject a new answer in which the rule has
removed a value. The checker in JavaScript reads no answers.

**Options,** weighed on paper. Naming the original in `supersedes` would settle it, and so end doubts about the reports before it. Naming only the first
original of a chain would miss a unit that superseded a later link.

**Since then** [carried restatements and long chains](carry-revives-restated-report.md) follow their originals too. [Those of 0.2](undo-of-02-revived-a-report.md) name nothing.

**Test.** `ImportHistoryTest.norWithNoHubOneThatAnotherUnitWithdrew`, which was expected to fail, and `norDoesTheUndoOfTheNextSheet`.
`CarriedSumsTest.andTheSameReportsWhereUndosHaveSaidSomeAgain` holds the index to the merge, and `NaiveMergeTest` the history checker.
