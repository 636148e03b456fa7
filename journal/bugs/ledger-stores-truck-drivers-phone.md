# An import stored a driver's phone number from a column that nobody named

Status: fixed

**Found by** the script `ledger-stores-truck-drivers-phone`, in the review of 0.5.0.

**How it showed.** A ledger had the columns "Truck driver phone" and "Beneficiary ref". The command named neither. Both cells reached every hub in the clear.

**Cause.** To catch a load that a form has too, a row cited any cell whose heading had a word such as `truck` or `ref` anywhere in it.

**Fix.** `UnnamedWaybills` compares every cell that looks like a number with the names on record, in the outbox and at `--hub`, and stores nothing for that. A match is listed.
A form may also come after the ledger, and only a hub can see that. So a cell is still cited if its whole heading, or the cell itself, says that it numbers a load, but by a digest and never in the clear.

| Option | Why not |
|---|---|
| Only narrow the headings | "Ref" may head ration cards |
| Only compare at import | A form that comes later counts twice with no doubt |
| Ask at each first version that has such a column | Once accepted, the later form counts twice all the same, and every daily file is a first version. It is done for protected kinds, where no digest may be stored |
| A digest of every number | Ten digits are soon found from a digest |

**What it cost.** With `--hub`, a ledger that has uncited numbers and no `--name-by` reads its kind's history. In a plain kind a digest can confirm a guess, as the hash of a row's other cells always could. Cells that 0.5.0 stored stay in its records.

**Tests.** `CitedLoadsTest.noOtherCellIsStoredAndNoneOfAProtectedKind` and `aNumberInAnyColumnIsComparedWithTheLoadsOnRecord`.
