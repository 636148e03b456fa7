# A balance that is brought forward counts twice

Status: fixed wherever the unit or its `--hub` can see the sum. The rest is a limit, stated in [Limits](../../docs/reference/limits.md)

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

**Rows that the outbox lacks.** They may be at another unit, in forms, or trimmed. With `--hub`, a first row is now compared with its key's sum there, whatever made that sum. It is not listed if a record there has its name, since a ledger often starts with the load of a driver's form.
The outbox's total now also has the unit's counts and plain appends, since a new ledger often opens with the last stocktake.

**What no rule can tell.** Each of these two stories gives the unit the same file, folder and answers as a clean one. Whatever lists one lists the other.

| The balance | The clean story |
|---|---|
| Sums up rows that the unit does not hold, and it has no `--hub` | The first ledger of a depot with no link, which starts with a delivery of 70. Only refusing every new sheet with no hub would catch it |
| Is of a single row of 70 | A second equal load, such as a daily ration |

We built the list for the second, and took it out. It refused `UnnamedImportsTest.theNextDaysFileNeedsNoOption` and a new sheet with one equal load in `RepeatedImportsTest`, which are clean work. A script cannot answer a list.

**Cost.** The first version of a sheet with `--hub` reads the kind's sums, and the history of each key that matches. The pattern of words takes about 10 µs for a row of six cells, in a loop on a busy machine.

**Tests.** `NamedSheetsTest.aBalanceThatIsBroughtForwardNeedsAWord`, and those after it up to `aLoadThatIsOnRecordUnderItsWaybillIsNoBalance`.
