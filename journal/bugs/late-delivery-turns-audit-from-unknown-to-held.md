# A late delivery turned an audit from unknown to held

Status: fixed

**Found by** the script `late-delivery-turns-audit-from-unknown-to-held`.

**How it showed.** With a late closure, a reopening and then a late waybill in one log, the outcome became HELD.

**Cause.** Two frontiers were merged, and their agreement was taken for proof. The waybill drew the reopening into the second.

**Fix.** [The review now looks for what its frontier lacks](../held-needs-evidence.md). There is no second frontier.

**Test.** `AuditModelTest.aLateClosureIsNotHiddenByTheDispatchersLogOrByWhatFollowsIt`.
