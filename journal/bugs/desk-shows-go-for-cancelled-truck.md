# The desk showed a go for a truck that had been cancelled

Status: fixed

**Found by** a trial of the desk in a browser.

**How it showed.** A reply was lost, the truck was cancelled, and **Ask again** said "GO. Taken". A go also stayed on the page when `CAN 2` was cancelled as `can2`.

**Cause.** The unit gave its remembered answer without a look at what had followed. The page compared refs by a rule of its own.

**Fix.** Before it repeats a go or an override that took stock, the unit looks for its cancellation in the outbox and at the hub, and answers 409. A cancellation's reply spells the ref as the decision did.

**Cost.** One read of the hub for a repeated request. With no hub, another unit's cancellation is not seen.

**Test.** `CancellationTest.aUnitLearnsThatItsDecisionHasBeenCancelled`, and `desk.test.mjs`.
