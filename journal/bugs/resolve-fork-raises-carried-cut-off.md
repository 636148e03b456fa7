# `resolve-fork` leaves a cut-off above the one from which a successor has carried

Status: fixed

**Found by** the independent test of the operator's tools at f41f734 as a lead, and run by the independent test of the runbooks.

**How it showed.** One branch raised a cut-off from 4 to 10. The other gave the name to a successor, which carried the six records. Whichever was kept,
a complete sum was 16 for 10.

**Cause.** Only `revoke` knew that a successor fixes the cut-off. Keeping the successor's branch went wrong only after
[an earlier fix](resolve-fork-drops-moved-cut-off.md).

**Fix.** A branch stands by a cut-off if it has set it since the fork, or has a successor that stays enrolled. If both branches stand by one, the lower is signed.

**Test.** `ForkResolutionTest`, in which both directions failed without the fix. The script now exits with 0.
