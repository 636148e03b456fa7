# A retired hub says that it is safe to stop before the hand-over

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** Three did so while they alone held saved records.

**Cause.** The check for a hand-over was skipped for a hub outside the quorum, and new hubs counted before they had
settled.

**Fix.** `StopAdvice` counts a peer by the rule that saving and proving use, `Standing.countsFor`. A retired hub
goes by the last word of the present hubs, since they drop their links with it.

**Test.** `OperatorTrustTest.aRetiredHubIsSafeToStopOnlyOnceTheNewOnesHaveTakenOver`. The script
`retired-hub-says-safe` now exits with 0.
