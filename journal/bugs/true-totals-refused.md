# `--totals skip` refuses totals that are right

Status: fixed

Kind: Promise. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** `--totals skip` leaves out a total that adds up (`docs/reference/importing.md`).

**How it showed.** A sheet with a true total for each item at its foot was refused with exit code 2, and the advice to correct the
total. 0.2 skips both rows and imports 14. It showed in three runs of three, and the control passed. Two more layouts that 0.2 takes
were refused in one run each: regions' totals gathered at the foot, and `East Total,4` under that region's only row, `Ilam,4`.

**Cause.** `Totals.sumsRowsAbove` knows only totals of the rows just above, and wants a group of one row to be named in its label.

**Steps.** Import this with `--kind supply --op add --key region,item --value n --totals skip`.

```csv
region,item,n
North,water,4
North,rice,2
South,water,1
South,rice,7
Total,water,5
Total,rice,9
```

The control ends with the one row `Total,all,14`.

**Fix.** `Totals` also keeps a sum for each part of a key, and takes a total of one row once the sheet has had another
total. `CheckedRowsTest.anOrdinaryFileGivesItsRows` shows it.
