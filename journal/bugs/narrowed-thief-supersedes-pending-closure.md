# A narrowed thief's record ends another unit's pending closure

Status: fixed

**Found by** a review of the design of [pending records](../pending-records.md).

**How it showed.** Two units' grants are narrowed. One, which was away, closes a road. The other, which is stolen, supersedes that closure. Both records are denied, and the road got a go.

**Cause.** A go must hold if no pending record counts, and if all do. In the second case the thief's record ended the closure. But the authority may admit the one and refuse the other.

**Fix.** The grant under which pending records count gives no right to supersede another unit's pending record. The road is then contested there, and `resolve` ends that.
Asking once for each narrowed unit would be exact for two of them, but a proof would grow with their number.

**Test.** `PendingRecordsModelTest.oneUnitsPendingRecordDoesNotEndAnothersPendingClosure`. The checker's random histories found that the first version differed from the merge
on a denied record of a unit that can have no pending ones. All three programs now ask only whether the real grants deny it.

**Cost.** An honest unit's pending resolution of another's pending report gives no go, until a unit with the right resolves the key.
A narrowed thief can still hide a pending record in ways that supersede nothing, as by a later report in the stolen unit's own log. The manual says to revoke a stolen unit.
