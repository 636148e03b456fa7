# `--totals skip` refuses a total row whose date or key is blank

Status: fixed

**Found by** the independent test of clients and connectors.

**How it showed.** A ledger that ended in `,,Total,7` was refused with "date is blank", and no way out. Nearly every total of a dated sheet is like that.

**Cause.** A row was made a record before anybody asked whether it was a total.

**Fix.** A row that says "total" and lacks a key or a time can be no record, so it is judged as a total. It must add up, like any other. Under `--totals keep` the old refusal stands.

**Test.** Six rows of `CheckedRowsTest`. Five failed without the fix, and the sixth holds the refusal under `--totals keep`.
