# The audit held an override past a pending closure that was entered late

Status: fixed

**Found by** [a trial of overrides](../trial-of-overrides-and-cancellations.md), with the script `audit-holds-override-past-late-pending-closure`.

**How it showed.** A unit that had not heard of its narrower grant typed in a closure after an override, dated before it. The audit said HELD. Typed in at once, the same closure gave a no-go.

**Cause.** `LateRecords` passed over any late record that does not stand today, and a denied one does not. The model test left out limited units at the same point.

**Fix.** A late record that is denied makes the outcome unknown too.

**Cost.** So does one that was never within its unit's grant.

**Test.** `AuditModelTest.norByItsBeingPending`. The model test no longer leaves out limited units.
