# A carry that failed made the unit drop its unsent photos

**Found by.** A tester, with the script `saved/failed-carry-drops-photos`.

**How it showed.** The next carry and flush exited with 0, and the reports listed photos that no hub had.

**Cause.** Settling the empty second outbox deleted the notes of all files past its end. Files with no note are deleted after a day. Undoing
the append could also delete the note of an original that had the same position as its copy.

**Fix.** The old notes go last, after the log is replaced. An append undoes only the notes that it made.

**Test.** `SecondOutboxTest.aCarryThatStopsKeepsTheUnsentFilesAndLeavesNothingBehind`.

**Cost.** None.
