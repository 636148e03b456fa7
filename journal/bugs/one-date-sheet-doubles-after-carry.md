# After a carry or a restore, a corrected daily sheet counts beside its first version

Status: fixed

Kind: Wrong. **Found by** an independent test of clients at bb20bcd4, on real processes.

**How it showed.** A sheet whose rows all have one date was carried, corrected in every amount, and imported again with `--time`. Water was 451 for 410, `complete` and in no doubt.

**Cause.** A note that is made from the log takes rows of one time for a file with no `--time`, so they were compared only by key and amount.

**Fix.** The log cannot show which it was, so such rows are compared by key and minute as well.

**Cost.** One more pass over the copy of each such import.

**Test.** `SameRowsTest.aDaysSheetWhoseNoteWasMadeFromTheLogIsKnownByItsDate`, which failed without the fix.
