# A hub whose file system turns read-only cannot read its older segments

Status: fixed

**Found by** the independent test of hubs at f41f734, as a lead.

**How it showed.** On a real ext4 that was aborted under it, a small hub did as promised: it refused records, went on answering, and
gave no fresh `complete`. A start on a read-only mount exited with 1 and named the cause, and a later one caught up. But a store with
more segments than it keeps open, which is over 32 GiB, reported an outage of reads.

**Cause.** A segment was opened for writing even to be read.

**Fix.** If that fails, it is opened for the one read alone.

**Test.** `ReadOnlyDiskTest`.
