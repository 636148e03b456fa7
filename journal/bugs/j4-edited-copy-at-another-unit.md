# An edited copy of a sheet, imported at a second unit, doubles a sum with no doubt

Status: open

**Found by** the design of doubts.

**How it showed.** Admitted in the journal. The row's other half, a lost `imports/`, is
[fixed](import-doubles-sum.md).

**Cause.** Hubs compare imports by a hash of all their rows.

**Where it stands.** Not tried. Hubs would have to compare single rows, and two depots can each deliver 500 of one
item.

**Test.** `ImportHistoryTest.anEditedCopyAtAnotherUnitIsInDoubt`, expected to fail.
