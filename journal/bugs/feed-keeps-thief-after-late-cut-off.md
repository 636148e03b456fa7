# A cut-off that arrives late excludes listed records in silence

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** The follower kept the thief's 500.

**Cause.** Only a change of the roster raised the flag.

**Fix.** So does any move in a revoked unit's log that the cursor has entered. It uses `roster_changed` and no new
flag, so that followers written from the manual of 0.2 read again too.

**Test.** `FollowerTruthTest.aCutOffThatArrivesLateExcludesAListedRecord`. The script
`feed-keeps-thief-after-late-cut-off` now exits with 0.
