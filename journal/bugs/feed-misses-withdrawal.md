# A follower of one kind misses a withdrawal by a record of another

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** It showed the report for good.

**Cause.** The filter looked only at a record's own kind and key.

**Fix.** If a record that is left out supersedes one that the filter wants, the flag is raised. It uses
`roster_changed` and no new flag, so that followers written from the manual of 0.2 read again too. A follower of one
unit still does not read other units' logs.

**Test.** `FollowerTruthTest.aRecordOfAnotherKindSupersedesAListedOne`. The script `feed-misses-withdrawal` now
exits with 0.
