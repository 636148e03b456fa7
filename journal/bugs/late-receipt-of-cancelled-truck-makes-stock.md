# A cancelled truck's goods counted at both depots

Status: fixed

**Found by** a tester's script, `late-receipt-of-cancelled-truck-makes-stock`.

**How it showed.** A depot sent 50, heard nothing, and cancelled. The camp's receipt reached the hubs afterwards. Both sums had the 50, with no doubt.

**Cause.** Only `--cancel` looked for a receipt, once. No rule of the merge joined a take to a delivery on another key.

**Fix.** The doubt `disputed_cancel` of [version 4](../fourth-query-version.md). It is on the sender's sum, since that is the one from which a truck could take goods that are gone. A cancellation with `--despite` notes those keys in its blob, and raises none.

**What it cost.** Each named delivery has one or two more entries in the index. A read of a sum looks up each take that was cancelled since its count.

**What is left.** A receipt that has the ref only as its request id, or in another kind. Other spellings [have their own page](receipt-in-other-spelling-misses-cancelled-truck.md).

**Test.** `trucks.txt` among the transcripts, and `CrossingDoubtsTest`. `LaterVersionTwinTest` holds the index to the merge.
