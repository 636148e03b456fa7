# A follower is not told that a sum may rest on a thief

Status: fixed

**Found by** an independent test of the feed's fixes, at ff3f4db3.

**How it showed.** A unit was revoked at a record that the hub lacked. A query of its sum had `lacked_cut_off`, and a
page with another unit's amount on that sum had no doubts.

**Cause.** This doubt comes from a value's authors, and not from the query of doubts, which is all that a page asked.

**Fix.** While any cut-off is lacked, a page reads each of its sums as a query does.

**Test.** `FollowerTruthTest.aCutOffThatArrivesLateExcludesAListedRecord`, which gained this check.
