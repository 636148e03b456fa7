# The note of an attachment that 0.4.0 had not sent is called damaged

Status: fixed

**Found by** `launch/upgrade/protected.test.mjs`, which opens what a real 0.4.0 stored.

**How it shows.** A unit is upgraded with an unsent attachment. `flush` fails, and says to delete the note and attach the file again.

**Cause.** Work after 0.4.0 put a version byte before each note. The notes of 0.4.0 begin with the unit's id, whose first byte was read as the version.

**Fix.** The byte is gone, so notes have the bytes that 0.4.0 gave them. No release wrote it, and reading both forms would have meant guessing from the content.

**Cost.** A later form of note needs another file name.

**Test.** `UnitFilesOnDiskTest.theNotesOfRelease040AreRead`, for a plain, a protected and an empty file, and that upgrade test.
