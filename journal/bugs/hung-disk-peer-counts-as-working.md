# A hub whose disk has hung counts as working

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** Its peer said `safe_to_stop`, and stopping that stopped saving.

**Cause.** Only a failed write marked a hub unwritable.

**Fix.** It lists nothing new, so it ceases to [keep up](safe-to-stop-counts-hub-far-behind.md). While nothing is
written, a hung disk still does not show.

**Test.** `PeerPaceTest`. The script `hung-disk-peer-counts-as-working` now exits with 0.
