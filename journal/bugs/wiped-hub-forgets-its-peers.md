# A hub that loses `data/` never recovers if its first peers have been replaced

Status: fixed

**Found by** the independent test of the operator's tools at 9e082f60.

**How it showed.** It stayed lost with no records, refused the present hubs, and advised restoring links to retired ones.

**Cause.** An empty store starts from the roster in the folder, which is that of the hub's enrolment.

**Fix.** A hub that counts, and is refused, [brings the other its roster](retired-hubs-that-know-no-present-hub.md). Keeping the folder's file up to date
would not have helped a folder that is set up again from a copy. A hub that no present one can dial still needs `join`.

**Test.** `FormerHubsTest.aHubThatLosesItsDiskAfterItsFirstPeersWereReplacedIsToldOfTheirSuccessors`.
