# `status` says `complete` while the index is rebuilt

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** Every query was provisional meanwhile.

**Cause.** It labelled the newest proof, and a query the one that the index had reached.

**Fix.** While the index is too far behind to be waited for, `status` labels what a query would get.

**Test.** None in the repo. The script `status-complete-while-no-query-is` now exits with 0.
