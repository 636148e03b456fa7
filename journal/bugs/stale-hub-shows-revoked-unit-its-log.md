# A hub that missed a revocation shows a unit its log

**Found by** a review of [a unit reading its own log](../a-unit-reads-its-own-log.md), before any release had that.

**How it showed.** A stolen tablet's key could read all its plain records at a hub that was restored from before the unit's revocation.

**Cause.** `OwnLogService` asked only the roster that the hub follows.

**Fix.** It answers nothing while the hub is lost or retired, or while any branch of a forked roster revokes the unit.

**Test.** `RestoredUnitTest.aHubThatMayHaveLostARevocationShowsNoRecord`, which has the lost hub only.

**Cost.** A restored unit waits until its hub has recovered.

The review found no other leak there. A session is answered only about its own unit, record keys are left out, and so are files.
