# Totals for each item at a sheet's foot double every sum

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** Under `add`, a row that looks like a total of others is refused (`docs/reference/importing.md`).

**How it showed.** The import exited with 0, and water was 10 and rice 18, not 5 and 9. It showed in both runs, and the control
passed. A dry run with `--totals skip` counts the totals too, and so does 0.2.

**Cause.** A label outside the key makes a total only if the amount is the sum of the rows just above. `Totals` keeps no sum by key,
so it misses a row that says `Total` and equals all earlier rows of its own key.

**Steps.** Import the sheet of [true-totals-refused](true-totals-refused.md) with `--kind supply --op add --key item --value n`, and
query the kind. The control ends with the one row `Total,all,14`, and is refused.

**Fix.** `Totals` also keeps a sum for each part of a key. `CheckedRowsTest.anOrdinaryFileGivesItsRows` shows it.
