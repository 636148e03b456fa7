# One skipped row kept every other road from closing a second time

Status: fixed, before any release

**Found by** a tester's script, `road-cannot-close-again-after-skip`, within minutes of [the fix that caused it](same-file-again-reopens-skipped-road.md).

**How it showed.** A list with one stale row was saved again, to close another road a second time. `--older skip` dropped that closure too, and `decide` said go.

**Cause.** The fix took the force of a fresh saving from all rows of a file, if any had been skipped.

**Fix.** It is taken only from those that were.

**Test.** `ImportedReportsTest.aRoadClosesASecondTimeThoughAnotherRowIsSkipped`. **Cost.** None.
