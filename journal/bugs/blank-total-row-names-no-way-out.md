# A total row with a blank key is refused with no way out

Status: fixed

Kind: Promise. **Found by** an independent test of the fix for [blank cells in totals](total-row-with-blank-cells-refused.md).

**How it showed.** `N,x,1 / N,y,2 / ,N Total,3` was refused with "the key is blank" and nothing more, though `--totals-at 4` takes the file.

**Cause.** Such a row is judged as a total only if its label stands alone, since `total loss` may be a real row that lacks its key. The plain refusal named no option.

**Fix.** Under `add`, the refusal of any blank key or time names `--totals-at`. That covers a total with no label too.

**Test.** Two rows of `CheckedRowsTest.anUnclearFileIsRefused`, which failed without the fix.
