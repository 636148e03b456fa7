# A named row counts twice once its key is mended, or a spreadsheet drops its zeros

Status: fixed

**Found by** following the manual on real processes, before 0.4 was released.

**How it showed.** With `--name-by` and no `--sheet`, `WB-9,soup,10` was mended to `WB-9,soap,10` and imported again. Both keys had 10, with no doubt.
The waybill `0042`, saved again as `42`, made 7 into 14.

**Cause.** Two files with named rows were never compared, since names were taken to settle everything. A name holds only for one key and one spelling.

**Fix.** `RespeltNames` refuses an added row if an earlier import has one that the file lacks, with the same amount and a name that folds alike. Refusing every
file with the same path was simpler, but would stop a daily file of new waybills. It sees only the unit's outbox: see [the rest](name-spelt-otherwise-at-another-unit.md).

**Test.** `NamedSheetsTest.aNamedRowWithAnotherKeyOrSpellingNeedsAWord`, `aWaybillThatLostItsZerosNeedsAWord` and `aWaybillMayGainAnItemWithTheSameAmount`.
