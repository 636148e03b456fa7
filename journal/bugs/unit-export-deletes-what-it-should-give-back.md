# `export` of a unit deleted saved records from a folder on a disk with little room

Status: fixed

**Found by** the independent test of the fixes for full disks.

**How it showed.** All hubs were restored from a backup, and a revoked unit's folder had the only copy of 40 later records. Its disk had 12 MB free.
`export` to another disk deleted the oldest file of the outbox, wrote 31 records and exited with 0. `ingest` refused those, for the gap.

**Cause.** `export` asked for no limit on the saved records that are kept. Opening an outbox also applies a second limit, half of the disk's room, which is there for appends.
`carry` opened the old folder in the same way, and saved records past a cut-off are among those that it copies.

**Fix.** Both open it with `Outbox.openToRead`, which never deletes a record.

**Weighed and dropped.** No outbox would trim until it is written to. That would also spare a `flush`, but `join` and `import` write other files first, and rely on the room that opening makes.

**Test.** `OutboxTest.noneGivesWayInAnOutboxThatIsOpenedToBeCopied`, which fails if the outbox trims.
