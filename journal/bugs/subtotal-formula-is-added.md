# A row of totals with a key and no label was added

Status: fixed

**Found by** a list of leads from the search of 0.5.0.

**How it showed.** By reading: a last row whose amount is `=SUBTOTAL(…)` counted as a load. Under a filter it is not the sum of the rows above, so no rule about totals saw it.

**Cause.** The formula was never looked at.

**Fix.** An amount whose formula begins by adding up its own column is refused, unless its row has a total's label or is named with `--totals-at`.

**Test.** `WorkbooksTest.anUnclearRowIsRefused`.
