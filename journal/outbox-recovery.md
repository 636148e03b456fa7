# What the outbox's recovery may cut

Four scripts lost queued records, because recovery took an empty file, a bad length or another copy's file for
the end of a torn write. It now cuts only what no sound frame calls synced, and stops at anything else.

**Marks after each sync.** A frame's marks speak of earlier frames, so the last append had none. A small frame
now follows each sync, unsynced, which survives a kill.

**A copy of the marks at the start of each file** catches an end that was cut or zeroed. A second file for them made
[58 of 60 backups of a running unit](bugs/outbox-end-lost-unnoticed.md) look damaged.

**Past a bad length, every byte is tried.** An attachment can hold what looks like a frame. So a frame that is
found this way may say that records were synced, which can only stop the unit. It says that they are saved only
if sound frames run on to the file's end.

**Each header says what it follows:** the file before, its length, and its log. That makes a restore's jump
explicit, and lets an opening check the chain from headers alone. Replaying every kept file would hash up to 256
MiB for each command. An identity in each header would miss a file from a backup of the same folder.

`OutboxModelTest` plays appends, refusals, full disks, kills, rot, restores and carries against a list of what
was confirmed. It runs 41 seeds, and `-Dseeds=N` gives more. Of 2,001, one failed, for
[a table of ids that was lost](bugs/new-table-of-ids-lost-in-power-cut.md). All passed after that fix.
