# An import that was lost in a gap was called imported

**Found by.** A tester, with the script `sums/import-lost-in-gap-is-already-imported`.

**How it showed.** After `carry UNITDIR` had left an import behind, importing the file again said "Already imported" and wrote nothing.

**Cause.** The notes of the old log stayed beside the new one. Once the outbox had trimmed their position, nothing could show that they were
of another log.

**Fix.** A carry empties the notes before it replaces the log. `Unit.place` also asks a hub about a position that the outbox lacks, which
catches the notes that a carry of 0.4.0 left.

**Test.** `NamedSheetsTest.notesOfALogThatWasReplacedDoNotSpeakForTrimmedRecords`, and
`OutboxModelTest.whatARestoreLosesNeverPassesForSaved`.

**Cost.** The first import after such a carry needs `--hub`.
