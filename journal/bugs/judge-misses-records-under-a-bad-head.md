# The fault simulator reports records as lost that lie under a liar's

Status: fixed

**Found by** seed 54317, once the simulator drew new faults.

**How it showed.** "h4 has come back without records that it had synced". All seven were on its disk, followed by one that a liar had made up.

**Cause.** The check knew a branch only by its end. A start cuts made-up records off, but only in logs that its roster names, and the roster had forked.

**Fix.** The check asks the store for each prefix that it has not found so. The product was right, and did not change.

**Test.** `SimulationTest`, in which any later change of timing gives that seed another run.
