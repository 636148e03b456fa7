# `safe_to_stop` counts a hub that is far behind

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** Stopping a hub on its word stopped saving.

**Cause.** Lag was not looked at.

**Fix.** A peer counts only while it lists all that this hub held five seconds ago (`PeerPace`). A bound on records
would be wrong at every rate but one.

**Test.** `PeerPaceTest`. The script `safe-to-stop-counts-hub-far-behind` now exits with 0.
