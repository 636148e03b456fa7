# `status` says `complete` while the index is rebuilt

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** Every query was provisional meanwhile.

**Cause.** It labelled the newest proof, and a query the one that the index had reached.

**Fix.** While the index is too far behind to be waited for, `status` labels what a query would get. Writing the test showed a second case: an index
that cannot be opened is out of reach however few records it lacks.

**Test.** `IndexStatusTest`, which failed without the fix, has that case. Only the script has a backlog of over half a million records.
The script `status-complete-while-no-query-is` now exits with 0.
