# A forced change stops a cluster in which more than `f` hubs are lost

Status: open

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** Two of four hubs had lost their disks and caught up. After `roster set --force`, nothing was
saved or proved.

**Cause.** A lost hub has no part in a forced change, and waits for `R` hubs that count. Those wait for `R` that are
not lost.

**Where it stands.** Not tried. A lost hub that holds the expected records could settle in a forced epoch, which
needs the hand-over's model to be extended first. Until then, replace the lost hubs' keys in the forced change.

**Test.** `OperatorTrustTest.aForcedChangeEndsTheWaitOfHubsThatAreLost`, expected to fail.
