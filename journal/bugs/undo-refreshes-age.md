# An undo makes an old count look fresh

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** A month-old count met `@age<=6h`.

**Cause.** Each opposite was dated at the undo.

**Fix.** It has its row's time.

**Test.** `ImportHistoryTest.anOppositeIsAsOldAsItsRowAndIsNotMadeFromARottenCopy`. The script `undo-refreshes-age`
now exits with 0.
