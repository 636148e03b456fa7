# A denied edit wipes a saved delivery

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** An edit moved a delivery to a depot that the unit's new grant lacked. Only the 0 that withdrew it counted, with no doubt, and an edit back was refused.

**Cause.** Grants judge records one by one, and the gateway built on the denied ones.

**Fix.** The moved amount lists the old one, so the sum is in the doubt `partly_denied`. A later edit replaces what still counts. It lists the denied records on a record of its own, in case the grant is widened. The first try listed them on a fact, which was then denied in part.

**Test.** `PhoneEditsTest.anEditAfterADeniedOneReplacesWhatStillCounts`.
