# Saved records do not give way on a full disk

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** Appends failed again and again beside 20 MB of saved records.

**Cause.** The outbox trimmed only after a write had succeeded, and the spool failed before it was opened.

**Fix.** The outbox makes room when it opens, before an append and before a new file. A spool that meets a full
disk has the unit make room, wherever it is open, and tries again. `muster unit` on a full disk sends its outbox
while it waits for room to write `api.json`, which was a lead of the same test.

**Test.** `OutboxTest.savedRecordsGiveWayToTheFirstAppendOnAFullDisk`. It was seen to fail at f41f734. The spool
and `muster unit` need a small file system, and have no test in the repo. The latter was tried by hand on a full tmpfs. The script exits with 0.

**Cost.** An append asks for the free space while saved files are kept.
