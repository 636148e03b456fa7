# Backing up a unit

A unit had no backup command. People copied its folder with `cp` or `tar` while it ran, and the outbox guesses from a file's creation time whether a short
file is such a copy or is damaged ([the bug](bugs/backup-of-large-write-refused.md)). Nobody learned whether a copy opened until they needed it.

| Option | Verdict |
|---|---|
| Stop the unit, or take its lock | An app that embeds the unit holds the lock all day, and no command can ask it to let go |
| Ask the running unit to copy itself | Needs a route, and does not reach an embedded unit either. Appends would wait, or need a snapshot |
| Write a new outbox from the kept records | Loses the ids of trimmed records, and the holes that a restore leaves |
| **Copy the files with no lock, in a safe order, then open and read the copy** | Chosen. One path for every kind of unit |

None of the others was built. The order is what makes it right:

- The table of ids goes first, and is marked as left open. An opening then fills in later ids from the records, and frees those of undone appends.
- Segments go from the newest back, and stop at the first that the unit has deleted meanwhile. Oldest first would leave a hole.
- A file's size is taken again after each read, so the marks at its start never speak of records that the copy lacks. `tar` takes it once, before.

The copy is then opened, compared by root with what was queued at the start, and its unsaved records are read. A failure is tried again three times, since the
writer may have cut a file. So rot in an old unsaved file, which an ordinary opening does not look at, fails the backup. The folder gets its name only after that.

The review advised deleting the guess from creation times once this command existed. It stays: backups made with `tar` are stored data, and must still open.

`OutboxBackupTest` takes 25 backups of an outbox that another thread writes and trims, and opens each.
