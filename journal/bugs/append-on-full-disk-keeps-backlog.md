# On a disk that a backlog has filled, appends fail though hubs are in reach

Status: fixed

Kind: stop. **Found** as a lead by the independent test of the fixes to units and imports at 7272d48.

**How it showed.** On real processes and a full tmpfs, with 21 MB queued offline and the hub back: three appends in a row failed with
"Make room on that disk", and sent nothing. After `flush`, the next one passed.

**Cause.** The spool failed first. To make room it opened the unit with no hubs, and only saved records give way.

**Fix.** When a command's spool or append is refused, its `Submitter` waits up to `--wait` for the backlog to be saved, has the unit make
room, and tries again. It keeps to `--via`.

**Cost.** With no hub in reach, an append that does not fit fails only after that wait.

**Test.** `BacklogOnFullDiskTest`, seen to fail without the second try. The spool's part needs a small file system, and was run by hand
on the tmpfs.
