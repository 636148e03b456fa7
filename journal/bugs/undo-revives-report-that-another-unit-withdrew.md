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

**How bad it is.** If the other unit superseded the report with a different value of the same key, as `resolve` does, the rules make the
key contested. The old value returns unmarked only if it was superseded from another key.

**Test.** `ImportHistoryTest.norWithNoHubOneThatAnotherUnitWithdrew`, expected to fail.
