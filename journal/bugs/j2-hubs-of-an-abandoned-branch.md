# Hubs that only an abandoned branch enrolled are never told

Status: fixed

**Found by** the notes on [the hand-over](../hand-over.md), as an inference.

**How it showed.** Both branches added a hub, so each has one with id 3. The other branch's hub, started after the fork
had been resolved, was refused as a stranger and went on believing itself enrolled. `R` such hubs would prove.

**Cause.** Hubs were told by being retired, and one whose id belongs to another key cannot be.

**Fix.** [Present hubs call former ones](retired-hubs-that-know-no-present-hub.md) by key and address, on every branch
that they hold. The hub then sees that its enrolment was undone, and signs nothing more. If no present hub ever saw
the other branch, none knows the address, and the operator submits the roster there as the manual says.

**Test.** `FormerHubsTest.aHubOfAnAbandonedBranchIsToldThoughItsIdHasPassedToAnother`.
