# A load in a ledger and in a form or a decision counted twice

**Found by** a review of 0.4.1.

**How it showed.** A waybill was in a driver's form, and in a ledger with no `--name-by`. Or `decide` took a truck's load, and the clerk also entered it as a minus row under its ref. Either counted twice, with no doubt.

**Cause.** The waybill or ref was in a column that the import did not store.

**Fix.** At level 0.5 an added row with no name stores up to four such cells, its citations. The merge doubts a row that cites a name or a take of its sum, whichever came first.

**Test.** `CitedLoadsTest.aWaybillThatAFormHasTooIsInDoubt` and `ImportTest.aTruckThatWasTakenAndIsAlsoInTheLedgerIsInDoubt`.

| Option | Why not |
|---|---|
| Look for the cells at `--hub`, and list a match | It misses a form that comes after the ledger, and any import with no hub |
| Refuse a file that has a column of waybills and no `--name-by` | A ledger that only grows must never be refused |
| Cite every cell that has a digit, or its hash | It would publish telephone and passport numbers from columns that the user chose not to import. Ten digits are soon found from a hash |

**Since.** Those cells [leaked](ledger-stores-truck-drivers-phone.md), and only their digests are stored now. Other numbers are [compared at import](delivery-note-in-ledger-counts-beside-form.md).
