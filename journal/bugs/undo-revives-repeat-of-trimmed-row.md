# An undo brings back a row that was only a repeat of a trimmed one

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** Importing the same rows again changes nothing, and an undo leaves what the unit had reported before
(`docs/reference/importing.md`).

**How it showed.** The unit's last word was `closed`. The undo of a mistaken sheet exited with 0 and made the road `open`, with no
doubt. It showed in three runs of three, and the control passed.

**Cause.** An import that has left the outbox is appended again when it is run again, and hubs count those rows as repeats.
`RestoredReports` knows a repeat only if it saw the first use, so it takes one for the unit's last word. An app's retry of a
trimmed record should do the same, which was not tried.

**Steps.** Use one hub, and import at `u0` with `--kind road --op set --key key --value value`.

1. Import `monday.csv` (`R1,open`), saved a day ago.
2. Append 285 records with blobs of 1,000,000 bytes, and run `muster flush`, so that the first file of the outbox goes.
3. Append a `set` of `R1` to `closed`.
4. Import `monday.csv` again. `R1` is still `closed`.
5. Import `mistake.csv` (`R1,typo`), and take it back with `--undo`. A fresh query gives `open`.

The control leaves out step 4.

**Fix.** An import that has only been trimmed is not appended again, and rows that repeat ones in a hole are passed
over. An app's retry has [its own entry](undo-revives-retry-of-trimmed-record.md).
`ImportHistoryTest.anImportThatWasTrimmedIsNotSentAgainAndIsUndoneOnlyWithAHub` shows it.
