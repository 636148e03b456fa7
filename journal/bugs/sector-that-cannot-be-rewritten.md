# A sector that can be neither read nor rewritten stops a hub's writes

Status: not a bug

**Found by** the independent test of the core at 9e082f60, as a lead. This is from reading the code.

The good copy is written before the next batch, so while it fails the hub refuses records, says that its disk refuses writes, and keeps trying. That is what
is promised for any write that fails. The hub claims nothing, and counts as one of the `f` that are down.

A drive mends a bad sector when it is written, from its spares. One that cannot has none left, and must be replaced. Copying the segment to a new file would
hand the bad block back to the file system, for a later batch to meet.
