# A full unit refused a photo, and kept its saved records

**Found by.** A tester, with the script `saved/full-unit-refuses-photo-and-keeps-saved`.

**How it showed.** A report with a photo was refused again and again.

**Cause.** Only the append of the records made room, and the file is copied before that.

**Fix.** The copy makes room at the write that fails, and goes on. So it also works for a stream, from HTTP, a phone or Java.

**Test.** `UnitFilesOnDiskTest.aFileThatTheDiskRefusesIsWrittenOnceRoomIsMade`.

**Cost.** None.
