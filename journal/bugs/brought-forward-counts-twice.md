# A balance that is brought forward counts twice

Status: open

**Found by** an independent test of depot work. Every release has it.

**How it shows.** February's ledger is a new sheet, and opens with `water,70,Balance brought forward`. January's sheet still counts, so water is 140, with no doubt.

**Cause.** Only totals of a file's own rows are looked for. This row is the total of another sheet, and only its words tell it from a delivery.

**Likely fix.** List a row of a first version that has such words, if its key already has a sum. Not built.

**Until then.** Leave the row out with `--totals-at`.

**Test.** `NamedSheetsTest.aBalanceThatIsBroughtForwardNeedsAWord` is expected to fail.
