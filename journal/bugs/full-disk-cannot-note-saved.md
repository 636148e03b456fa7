# A disk with no byte free never lets go of records that are saved later

Status: fixed

Kind: stop. **Found by** reading the code while [append-on-full-disk-keeps-backlog](append-on-full-disk-keeps-backlog.md) was fixed.

**How it showed.** On the simulated disk, a backlog was saved after the disk had filled, and appends were still refused. A real file
system hides this until the last block of the last segment is used up, which each opening of the unit brings a few bytes nearer.

**Cause.** A file is deleted only once a frame on the disk says that its records are saved, and that frame had no room.

**Fix.** An outbox of more than one file holds 16 KiB back in `data/spare-room`. It gives them up only for a frame that lets a file go.
Deleting first would be simpler, but a kill before the frame would leave what looks like the loss of unsaved records.

**Test.** `OutboxTest.andSoDoThoseThatAreSavedOnceItIsFull`, seen to fail without the fix.
