# A balance that is brought forward counts twice

Status: fixed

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

The last is built, on what the outbox has. One bare `water,70` cannot be told from a delivery of 70, and that is in the limits.

**Cost.** With [the fix for edited reports](new-column-reopens-road.md), the importer grew by about 160 lines, where it should shrink. The pattern of words takes about 10 µs for a row of six cells, in a loop on a busy machine.

**Tests.** `NamedSheetsTest.aBalanceThatIsBroughtForwardNeedsAWord` and the four after it.
