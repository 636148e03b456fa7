# A carry left out a damaged photo in silence

**Found by** a tester's script, `carry-drops-rotten-photo-in-silence`.

**How it showed.** `carry OLD NEW` said saved and exited with 0, though an unsent photo had a bad byte and nobody would send it. Release 0.4.0 does the same.

**Cause.** `Attachments.adopt` never compared the hash, and a copy may rightly lack a file that is saved.

**Fix.** `carry` takes the rest, names each file that is damaged, unreadable or absent, and exits with 1.

**Test.** `AttachmentsTest.aCarryNamesThePhotoThatIsDamagedAndTakesTheRest`.

**Cost.** Each file is read twice. One that was saved just while the old folder was backed up is named too.
