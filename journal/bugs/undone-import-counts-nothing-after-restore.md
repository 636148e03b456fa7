# After a restore, a file that was undone is "imported" again, and nothing counts

Status: fixed

Kind: Loss. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** `import` appends a record for each row, and exit code 0 means saved. Without the restore, this import is refused
with the way out (`import-after-undo-says-done`).

**How it showed.** The import exited with 0, and printed `"total":100`, `"changed":true` and `"state":"saved"`. The sum was 0
in a `complete` answer with no doubt. It showed in three runs of three, and the control passed.

**Cause.** The rows go under their old ids and are repeats, and their opposites lie unseen in the hole. A plain import never
asks for `--hub`, and says nothing of the hole.

**Steps.** Use one hub, and import at `u0` with `--kind supply --op add --key key --value value`.

1. Append any record, and copy the unit's folder.
2. Import `stock.csv` (`water,100`), and take it back with `--undo`.
3. Put the copy in place of the folder, and run `muster flush`.
4. Import `stock.csv`. It exits with 0, and a fresh query gives 0.

The control does not put the copy back.

**Fix.** A unit whose outbox has a hole that the book has not seen takes no unknown rows, and takes none back, until it
has read its log with `--hub`. Once is enough. `--separate` is the way out for a unit with no token.
`ImportHistoryTest.aRestoredUnitReadsItsLogOnceBeforeItImportsAgain` shows it.
