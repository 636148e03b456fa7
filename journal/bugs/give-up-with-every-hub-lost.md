# A forced change that leaves only lost hubs is submitted, and never takes effect

Status: fixed

**Found by** the independent test of the operator's tools, as a lead from the code.

**How it showed.** All three hubs had lost their disks. After `roster set --force --give-up`, `submit` said at each "0 of 2 copies. It goes on spreading",
and told the operator not to sign again.

**Cause.** [Such a change needs one new key](force-with-lost-hubs-stops-all.md). Only signing with `--hub` checked that.

**Fix.** `submit` and `ingest` make the same check, and name the command that helps. Signing offline cannot know, and the refused change does no harm: it goes out with the next.

**Test.** `OperatorTrustTest.aForcedChangeThatLeavesOnlyLostHubsIsNotSubmittedUntilOneHasANewKey`, which failed without the fix. It follows the advice to the end.
