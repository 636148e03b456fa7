# `submit` counts a hub that can never count again

Status: fixed

**Found by** the independent test of the operator's tools, as a lead from the code.

**How it showed.** One of four hubs had been started with `--restored` 32 times. Another was swapped for one that had yet to start.
`submit` said "Any retired hubs may be stopped", while no hub could prove.

**Cause.** Such a hub recovers and settles like any other. `RosterTally` asked only for that, where receipts and proofs also ask `Standing.exhausts`.

**Fix.** The tally asks it too, both for `Saved` and for the hand-over.

**Test.** `OperatorTrustTest.aHubThatCanNeverCountAgainIsNotAmongThoseThatHaveTakenOver`, which failed without the fix.
