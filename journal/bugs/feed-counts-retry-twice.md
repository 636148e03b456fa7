# A follower counts a restored unit's retry twice

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** The retry lay at a lower position on another branch, and displaced the listed record.

**Cause.** Nothing said that a listed record had become a repeat.

**Fix.** A record with a request id, read below the end of a branch that was passed, raises the flag. It uses
`roster_changed` and no new flag, so that followers written from the manual of 0.2 read again too.

**Test.** `FollowerTruthTest.aRetryOnALowerBranchMakesAListedRecordARepeat`. The script `feed-counts-retry-twice`
now exits with 0.
