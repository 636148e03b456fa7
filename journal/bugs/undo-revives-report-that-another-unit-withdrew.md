# With no `--hub`, an undo brings back a report that another unit had superseded

Status: open

**Found by** the fixing of `undo-revives-withdrawn-report`.

**How it showed.** u1 reports R1 open, u0 supersedes that, u1 imports R1 closed and undoes it. R1 is open again,
with its old time.

**Cause.** A unit holds only its own log. The earlier report is said again under a new record id, which nothing
supersedes.

**Why the unit cannot fix it.** Its folder is the same whether or not another unit has superseded the report, and the two cases
need different records. So with no hub it can only be wrong in one of them, or refuse both. Refusing would end every undo of a
`set` sheet in the field that has an earlier report to bring back. `--hub` gives the right result.

**What hubs could do.** A restatement could name its original, and share its fate. This was laid out against `Supersessions` and
`Verdicts`, and not built. It changes which records stand, so every query that returns a `set` value or a record's marks would need
a second version, with both kept for auditors. A restatement can itself be restated, so the index would follow chains whose
length a unit chooses.

**What was built.** Readers are now told. If the other unit superseded the report with a value of the same key, as `resolve` does, the
key was already contested, or both agreed. Otherwise the old value came back unmarked, and a go could rest on it. A value whose
newest candidate only repeats a settled report now has the doubt `hidden_report`, so `decide` refuses it until someone runs `resolve`. The rule
goes by time and content, so it covers undos of 0.2 too. The index keeps the first record with a unit's highest time in place of the
last, which costs one more lookup where times tie.

**What stays.** The value itself is still there. A read of a whole kind does not have this doubt, nor does a key whose unit gave an
earlier report the very same time.

**Test.** `ImportHistoryTest.norWithNoHubOneThatAnotherUnitWithdrew`, expected to fail. `butThatOneIsInDoubt` beside it, and
`DoubtRulesTest.aReportThatIsSaidAgainAfterAnotherUnitSupersededItIsInDoubt`, were seen to fail without the doubt.
