# A unit never got the receipt of a hub that it had just left

Status: fixed

**Found by** `ListingTest.aUnitGathersReceiptsFromHubsThatReachNoOther`, once units no longer went [straight back to a hub that they had left](units-stay-at-a-hub-that-saves-nothing.md).

**How it showed.** Three hubs reach no other, and a unit reaches two. Their two receipts would save its record. The unit left the first after 0.9 s, got the second's receipt, and waited for good.

**Cause.** A hub that has too few receipts shows them only when its unit asks again. The first hub was left before that. Each later trial of it took the old request for one that was still under way, and sent nothing.
The fault was older. The test had passed because the unit went back to the first hub 0.7 s after leaving it, and so asked again.

**Fix.** `HubSession.beginTrial` asks once more, with one head, at the first trial that is 3 s or more after the request, unless the hub is slow.
Asking at every trial, or asking slow hubs too, broke the bound of `FailoverTest` on what a waiting unit sends.

**A wrong guess.** We first thought that a hub forgets the request at each greeting. Asking again did mend the test, but a trace showed that the hub had kept the request all along.

**Test.** The same, unchanged.
