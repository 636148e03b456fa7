# A row with a mended waybill and amount counted beside its form

Status: fixed

**Found by** a tester's script, `mended-waybill-and-amount-count-beside-form`.

**How it showed.** WB-806 of 100 was in a form and a ledger. The clerk mended it to WB-860 of 90, and the sum was 190, with no doubt.

**Cause.** The importer cited a lost name only from a new row with the same amount.

**Fix.** The doubt `dropped_row` of [version 4](../fourth-query-version.md): a name that a sheet has lost still counts through another writer. It needs nothing of the importer, so it also holds for rows that are stored, and for protected kinds.

**What it cost.** A clerk who drops a row only because a form has it now causes a doubt, until a count. Undoing the whole sheet causes none.

**Test.** `alike.txt`, `examples.txt` and `MendedNamedRowsTest`. `LaterVersionTwinTest` holds the index to the merge.
