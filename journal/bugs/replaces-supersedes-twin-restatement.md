# Taking back one sheet deletes the same row of another

Status: fixed

Kind: Wrong. **Found by** an independent test of clients, on real processes, at bb20bcd4.

**How it showed.** Two dated sheets share "R1 closed at 08:00". A third is imported and undone, which says the second's row again. After the second was run with `--replaces` for the first, R1 had no
value and no doubt.

**Cause.** A restatement was known by its content and time, so it passed for one of the first sheet's rows. Nothing was said again, since the successor had the key, although it appended no rows.

**Fix.** A restatement goes only with the record that it names. `VoidReports` follows those names, and an undo also supersedes its `set` rows that are repeats, since one may be named. Content and time
still serve for restatements of 0.2. A successor that appends no rows no longer keeps any report from coming back.

**Test.** `ImportHistoryTest.butNotWithAnotherThatHasTheSameRow` failed before, both with `--replaces` and with `--undo`. The tester's script is right.
