# A counted row's new amount was ignored, with no doubt

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** A ledger with `--name-by` had 100 under WB-104, and the shelf was counted. The clerk then made the row 160, or 60. The sum stayed at the count, and a take of all of it was a go.

**Cause.** The old row is left out, so it is not live. The new one passed for "plainly the same again", since all live adds of its name had one amount.

**Fix.** In [version 3](../third-query-version.md) it is `presumed_counted` if a left-out row has its name and another amount, and the count saw none with this amount. That includes a row that becomes 0, which the rule used to skip.

**Tests.** Three cases in `waybills.txt`, and `LaterVersionTwinTest.onSheetsBesideTakesAndCounts`.

**Cost.** A slip of the pen that is mended after a count needs another count. Nobody can tell it from goods that came or went.
