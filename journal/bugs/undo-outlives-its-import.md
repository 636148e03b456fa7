# The opposites of an undone import count after its rows are excluded: the sum is too low, with no doubt

Status: fixed

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: wrong. The twin of correction-outlives-revoked-records, for `--undo` and `--replaces`.

**Promise.** importing.md: `--replaces` takes the earlier import back, and no more. queries.md: doubts name what a value leaves out or counts twice.

**How it shows.** 1,000 water; a sheet of 500; the unit is restored from before the sheet, and corrects it to 50 with `--replaces --hub`: 1,050.
- Revoke `--keep 1`, then `carry --hub`: the row lies in the hole and is not carried, but its -500 is. A `complete` answer is **550**, with no doubt.
  `carry` notes only that record 1 "is not carried", which was a row that had been taken back. (A row that was trimmed should do the same; not run.)
- Argument `fork`: the unit wrote once before it reached a hub. `revoke --keep` all of its own log says "0 records would stop counting" and
  that other branches' do. The sum is **550** too, with no carry.

**Cause.** An opposite supersedes its row by id, but counts whether or not that row does. `CarriedLog` copies it though its target is past the cut-off and has no
copy, and no doubt rule looks for an `import:…:undo:N` whose target is excluded.

**Control.** No restore: 1,050 in both.

**Fix.** An undo is in doubt if its rows do not count. `carry` does better where it knows that a row is gone: it copies the
opposite as 0, which still says what replaced the row. See [one rule for stale batches](../stale-batches.md).

**Test.** `DoubtRulesTest.anUndoWhoseRowsAreExcludedIsInDoubt`, which failed before, and `CarriedStockModelTest`.
