# An old key's 0 swallowed a delivery that came back

Status: fixed

**Found by** `CarriedFormsTest`, which was written to try [a second carry](edit-after-second-carry-loses-closure.md) with a cut-off anywhere.

**How it showed.** An edit moved a delivery away, and the gateway moved to a new key with a cut-off that kept that edit. A later edit brought the delivery back.
The sum was 0, or in doubt as `name_conflict`.

**Cause.** The returning amount must supersede the 0 that withdrew it. The successor knew an old key's record for a 0 only if it had written the same version itself.
It writes nothing for a version that is older than a carried one.

**Fix.** What the successor is told of each old record says whether it is a 0.

**Test.** `CarriedFormsTest.theLastEditIsHeardAndItsDeliveryCountsOnce`. Without the fix, 18 of 100 seeds fail.

**Cost.** None known.
