# After a restore under 0.4.0, an edit does not count

Status: open

**Found by** a tester's script, `upgraded-note-of-repeat-voids-edit`.

**How it shows.** A delivery of 100 is sent again to a unit that was restored under 0.4.0. After the upgrade, an edit to 10 gets 201. The sum stays 100, in doubt.

**Cause.** By a reading of the code, `OldNotes` keeps the ids of the repeats, so the edit supersedes only those.

**Test.** None in the repository.
