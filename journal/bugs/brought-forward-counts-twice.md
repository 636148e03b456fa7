# A balance that is brought forward counts twice

Status: fixed in part

**Found by** an independent test of depot work. Every release has it.

**How it showed.** February's ledger is a new sheet, and opens with `water,70,Balance brought forward`. January's sheet still counts, so water was 140, with no doubt.

**Cause.** Only totals of a file's own rows were looked for. This row is the total of another sheet.

**Fix.** `Balances` lists a row with such words when it first comes into a sheet. We had meant to list it only if its key has a sum already. But January may be at another unit, and a "carried forward"
at the foot of a page doubles its own sheet. So a depot's very first opening balance needs one `--accept` too. To refuse it as a total was the other choice: every later version would then need `--totals keep`, which lets real totals in.

**With no such words,** only amounts can tell. We drew 30,000 pairs of unrelated ledgers in each of nine settings: 2, 5 or 20 uneven keys, with amounts up to 20, up to 500, or of five round sizes. Three rows in ten were issues.

| List a new sheet if the first row of a key equals its sum in another | Clean pairs that it refuses, by setting |
|---|---|
| For any key | 0.17% to 38% |
| For any key whose sum is of unequal rows | 0.12% to 11% |
| For two such keys, and for most keys that both have | 0.00% to 0.02% |

The last was built first, on what the outbox has, and let a lone `water,70` count twice. A wrong sum costs more than one `--accept`, so one key is now enough, if its sum is of several rows.
By the table, that asks about between the second and the first row's share of clean new sheets. The worst case has 20 keys and five round sizes. Later versions of a sheet are never asked, so a ledger that only grows is not refused.

One key is compared only with the last import that has it, and with the total of all. Against each of a month of daily files, some day would nearly always match. The total was missed at first:
once February's balance is left out, as the message advises, March's balance is the sum of no single sheet.

**What is left.** The rows that a balance sums up may be at another unit, in forms, or gone from the outbox. Then `water,70` has the very bytes of a delivery, and the unit holds nothing that tells them apart.
Only asking about every key of every new sheet would end that. A balance of one row is the same as a second equal load. With `--hub` the unit could compare the key's sum there, which is not built.

**Cost.** With [the fix for edited reports](new-column-reopens-road.md), the importer grew by about 160 lines, where it should shrink. The pattern of words takes about 10 µs for a row of six cells, in a loop on a busy machine.

**Tests.** `NamedSheetsTest.aBalanceThatIsBroughtForwardNeedsAWord` and the six after it. `soIsOneOfALedgerThatAnotherUnitImported` is expected to fail.
