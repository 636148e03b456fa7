# An edited copy of a sheet, imported at a second unit, doubles a sum with no doubt

Status: open

**Found by** the design of doubts.

**How it showed.** Admitted in the journal. The row's other half, a lost `imports/`, is
[fixed](import-doubles-sum.md).

**Cause.** Hubs compare imports by a hash of all their rows.

**Why no doubt is sound.** Take two days. On one, a second unit imports an edited copy of `water 500, rice 70`. On the
other, a second depot receives 500 of water and 71 of rice, and imports its own sheet. The files, and so the
records, can be the same to the byte. Any rule gives one answer for both, and is wrong on one.

| Rule | What it would cost |
|---|---|
| Doubt two units' imports of one amount to a key | Fixed rations from two depots would stop every go on those keys, anew each day. It also misses each edited row |
| The same, if their times agree too | A row with no `--time` has its file's time, which the edit changes. Rows with a date alone agree all day |
| Doubt sheets that share most rows | A key's doubts would depend on other keys, and sheets of fixed rations share most rows |

One unit can refuse such a file, because the person at it answers with `--separate` or `--replaces`. Asking that
person about other units' sheets would need a search of all imports at a hub, which is a new feature, and cannot
work while either unit is out of reach.

**Test.** `ImportHistoryTest.anEditedCopyAtAnotherUnitIsInDoubt`, expected to fail.
