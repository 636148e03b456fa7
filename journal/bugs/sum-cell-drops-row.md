# A row with a blank date is dropped with no word if a cell says "sum"

Status: fixed

**Found by** the independent test of the fixes to imports, half an hour after [the fix that caused it](total-row-with-blank-cells-refused.md). It was never released.

**How it showed.** A sheet in Uzbek sum had one blank date. `import` said 420 and exited with 0, and the hubs had 170.

**Cause.** The new code judged the row a total, and then had `Totals` judge it again by its key. That said "a plain row", and the caller threw the answer away. I had assumed that a label is still found
once it is joined into a key. `sum` is the one word that must stand alone.

**Fix.** The row is judged once, and given to `Totals` as a total. Outside the key and the time, its label must now stand alone or with another cell's name, so that "total loss" is none.

**Test.** Two rows of `CheckedRowsTest`, which failed without the fix.
