# One denied record kept a whole outbox from being carried

**Found by** a tester, as a lead.

**How it showed.** A unit queued a record outside a grant that it had not heard of. `carry` refused that copy, and with it all the others.

**Cause.** Copies were checked against the grant as a new append is, all or none.

**Fix.** A copy is let through if it goes to the same key, or if the old unit's grant denied it too. Hubs then deny it, and `carry` says so. A successor that lacks a right which the old unit had is still refused.

**Test.** `RewriteTest.thoughItsGrantDeniesOneOfThemAndItsEarlierIdsStayUsed`.

**Cost.** None.
