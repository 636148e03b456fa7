# Look-alike rows crowd a key's own doubt out of its list

Status: fixed

**Found by** the history checker, whose check `doubt` failed 40 times in a run with seed 72.

**How it showed.** A read of one key had a `look_alike` doubt and `more`, and not its own `reused_id`. `more` advised reading a key
by itself, which is what the reader had done. The read was IN DOUBT, and `decide` gave no go.

**Cause.** The list came from the first 100 rows of the doubts, in the order of keys. Each record of a look-alike log is a row, since
`resolve` must supersede them all, and they fold into one doubt.

**Fix.** If those rows are cut short, the hub asks again from the key itself, and names what it finds there first. Reading every page
would cost as much as the look-alike log is long. The `more` of one key no longer gives that advice.

A proof file still has only the first 100 signed rows, and `verify` says that there are more.

**Test.** `DoubtsTest.lookAlikesDoNotCrowdOutTheDoubtsOnAKeyItself`, which fails without the fix.
Two later runs of the checker with seed 72 passed, but neither met a reused id, so they say nothing of this fix.
