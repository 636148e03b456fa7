# A rollback that no peer notices counts as a liar

Status: open

**Found by** the project's own guarantees.

**How it shows.** Three hubs, no liar allowed. h2 is down while h0 and h1 save a record. h1 then goes down, h0's disk is
put back from before, with no `--restored`, and h2 starts. The two prove themselves complete without the record.

**Why no fix is possible.** Take a second history, in which h0 and h1 both went down at the moment of the copy, and nothing
was saved. h0 and h2 then have the same disks, and get the same messages. There they must prove, since only `f` hubs are down.
Only state outside the disk could tell the two apart. A counter in hardware is not on every machine, and a file's
inode or times come back with a snapshot of the volume.

**What is covered.** Any peer that saw the later disk exposes it, and so does `--restored`. With the default budget, one
such hub is borne as the liar.

**Test.** `KnownLimitsTest.anOldDiskThatMeetsOnlyHubsThatMissedItsLaterLifeProvesNothing`, expected to fail.
