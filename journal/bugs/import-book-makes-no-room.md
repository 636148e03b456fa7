# On a nearly full disk an import fails, though saved records could give way

Status: fixed

Kind: Stop. **Found** as a lead, from the code, beside [the same fault of appends](append-on-full-disk-keeps-backlog.md).

**How it showed.** On real processes and a tmpfs with 22 MB in the outbox and 1.5 MB free, an import of 4,000 rows exited with 1 and "Make room on that disk",
twice in a row. It did so with a running `muster unit`, and with none and a backlog. Both now exit with 0.

**Cause.** The book's copy asked for room at a unit in `imports/`, where there is none, and its notes did not ask at all.

**Fix.** Each write of the book goes through the command's `DiskRoom`. A copy that does not fit is deleted. If a note is refused after the append, the command
goes on, since the records are queued and the next import makes the note from the log.

**Wrong guess.** With no backlog and no running unit it did not show, since opening the outbox already trims it.

**Test.** `PartOfTheLogTest.theBookAsksForRoomIfACopyOrANoteIsRefused`. The command's part needs a small file system, and was run by hand.
