# One bad sector keeps every erased key in an outbox

**Found by** the script `privacy/bad-sector-stops-outbox-wipe`.

**How it showed.** `flush` exited with 0, and the erased key was still on the unit's disk.

**Cause.** The search of a file threw before any slot was wiped, no later file was tried, and both callers dropped the error.

**Fix.** A pass wipes all that it can read in every file, and then throws. The unit tries the failed files again every 10 s. `flush` waits for a pass, and exits with 3 if it fails. Blanking the sector or deleting the file was rejected: a read may fail only for a while, and those records may be the last copy.

**Test.** `OutboxWipeTest.aBadSectorStopsNoOtherKeyFromGoingAndIsReportedByEachPass`.

**Cost.** `flush` says `NOT ERASED` until that file is trimmed or the disk is mended.
