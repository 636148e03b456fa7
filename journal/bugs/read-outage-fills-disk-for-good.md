# A passing spell of read errors leaves a hub lost, with a full disk

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** After 15 s of failed reads the hub had given up `tree` and `checkpoint`, skipped every
segment, and fetched a second copy of everything.

**Cause.** Three failed reads in a row were taken for lasting damage. Nothing ever took a range out of the
damage but a good copy from a peer.

**Fix.** Before the store concludes that bytes are gone, it samples the disk. If most of the segments, or all
files, cannot be read, it changes nothing: a running hub refuses records, and a start fails with exit code 1.
The scrubber takes out of the damage whatever reads again. What a replay does skip is [given
back](rot-doubles-store-and-fills-disk.md).

**Test.** `BadSectorTest.aSpellOfFailedReadsCostsARunningStoreNothing` and
`aStartDuringASpellOfFailedReadsIsRefusedAndChangesNothing`. The simulator draws `FAILED_READS` outside the
fault budget. The script `read-outage-fills-disk-for-good` now exits with 0.

**Cost.** A hub does not start while most of its segments are unreadable. If they stay so, its disk must be
replaced.
