# A busy hub drops a proof during a decision, which is then a no-go

Status: fixed

**Found by** the independent test of dispatch at f41f734, as a lead.

**How it showed.** With a hub that was made to forget one proof. A decision asks several questions at one proof,
and a hub keeps 24 MiB of proofs. The load that fills that was not run.

**Cause.** The 410 was taken for a hub that cannot be read.

**Fix.** `decide` and `resolve` read again, for as long as `--fresh` allows.

**Test.** `DecisionAuditTest.aProofThatTheHubDropsDuringTheReadCostsNoGo`, which fails without the fix.
