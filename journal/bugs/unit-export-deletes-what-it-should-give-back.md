# `export` of a unit deleted saved records from a folder on a disk with little room

Status: fixed

**Found by** the independent test of the fixes for full disks.

**How it showed.** All hubs were restored from a backup, and a revoked unit's folder had the only copy of 40 later records. Its disk had 12 MB free.
`export` to another disk deleted the oldest file of the outbox, wrote 31 records and exited with 0. `ingest` refused those, for the gap.

**Cause.** `export` asked for no limit on the saved records that are kept. Opening an outbox also applies a second limit, half of the disk's room, which is there for appends.
`carry` opened the old folder in the same way, and saved records past a cut-off are among those that it copies.

**Fix.** Opening applies only the unit's own limit. Saved records give way to a small disk when a write needs their room, or when more are saved, which shows that the present hubs hold all before.

**A wrong guess.** The first fix was a way to open an outbox that never trims, for those two commands. The general rule seemed unsafe, as `import` writes other files first, but
those writes ask for room themselves. [`join` had the same bug](full-join-deletes-what-hubs-lack.md), and `flush` by the code.

**Test.** `OutboxTest.noneGivesWayUntilMoreIsAppendedOrSaved`, which fails without the fix.
