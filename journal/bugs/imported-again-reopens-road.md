# Importing the same unchanged sheets again reopens a closed road

Status: fixed

Kind: Wrong. **Found by** an independent test of imports, on real processes, at d230d364.

**How it showed.** Three `set` sheets with one file time say open, open and closed. A second round of the same imports leaves the road open, with no doubt.

**Cause.** The second sheet was skipped and left no note, so in the next round it passed for news. And each file was compared with the last import
of its rows, which might be another file's.

**Fix.** A file is compared with its own import, if it has had one. A file with another name and the same time is always an import of its own,
as one with a later time already was.

**Cost.** A `set` sheet with no `--time` that is renamed and imported again is written again, and is undone by itself.

**Test.** `SameRowsTest.theLastOfSomeSheetsOfOneTimeWinsAndASecondRoundWritesNothing`, on random days.
