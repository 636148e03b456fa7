# An undo exits with 0 and takes back only a part, if the outbox is trimmed meanwhile

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** `--undo` takes an import back, and a sum never has both versions (`docs/reference/importing.md`).

**How it showed.** The undo of 200,000 rows exited with 0 and `"state":"saved"`, and most still counted in a `complete` answer
(179,918 in the first run). It showed in three runs of three, and the control passed.

**Cause.** `Withdrawal` judges the reach by the first walk of the outbox, and ignores what its own walk lacks. The running unit
can trim between the two. Here the undo's own spool takes the disk under the reserve of 64 MiB, and the next sync deletes every
saved file. The limit of 256 MiB should do the same to an import at the outbox's old end, and `--replaces` uses the same code.
Neither was tried.

**Steps.** Use one hub, put `u0`'s folder on a tmpfs of 600 MiB, and import with `--kind supply --op add --key key --value value`.

1. Import 200,000 rows, `item0,1` to `item9,1` in turn.
2. Fill the disk with another file until 68 MiB are free.
3. Start `muster unit`, and post one small record to `/v1/append` every 50 ms.
4. Import the file with `--undo`. Stop the posts, and run `muster flush`. The sums of a fresh query are not 0.

The control leaves out step 2.

**Fix.** Each walk that makes records checks its own reach, and asks for `--hub` if that falls short.

**Test.** `PartOfTheLogTest.anUndoNoticesRowsThatAreTrimmedWhileItRuns`, seen to fail without that check.
