# A decision whose sync failed is called void, and is sent after a restart

Status: fixed

**Found by** the independent test of dispatch at f41f734, as a lead.

**Cause.** Every failure was a 503, which means that nothing was written.

**Fix.** It is a 500 since [void-decision-takes-stock](void-decision-takes-stock.md). The app asks again under its
ref.

**Test.** `DispatchApiTest.aDecisionThatCouldNotBeSyncedIsNotCalledVoid`, which fails if the status is put back.
