# After a carry that splits an import, the heir refuses every later sheet of that kind

Status: fixed

Kind: Promise. **Found by** an independent test of clients at bb20bcd4, on real processes.

**How it showed.** Friday's sheet, with other keys and dates than Monday's, was refused "since the unit's copy of that is gone or damaged". Only `--separate` got past, for ever.

**Cause.** The copy that is made from the heir's log has only the carried rows, and a copy with too few rows was held to be damaged.

**Fix.** Such a copy is whole if it ends with the import's last row. Comparing with those rows alone [let corrections through](corrected-split-import-doubles.md).

**Option left aside.** Copying those rows too would make every heir's first import need `--hub`.

**Test.** `CarriedImportsTest.aSplitImportHoldsUpOnlySheetsThatAreLikeIt`, which failed without the fix.
