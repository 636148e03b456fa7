# The metrics show all well while nothing can be saved

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** A new hub had yet to take over.

**Cause.** `muster_hubs_saving` counted hubs that had not settled.

**Fix.** `status` gives `uncounted` for each hub, and the metric leaves those out.

**Test.** `OperatorTrustTest.aRetiredHubIsSafeToStopOnlyOnceTheNewOnesHaveTakenOver`. The script
`cannot-save-alert-stays-silent` now exits with 0.
