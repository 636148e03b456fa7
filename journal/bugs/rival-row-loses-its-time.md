# A rival's counted row was added again when the rivalry ended

**Found by** `ClerksModelTest`, in one of 700 stories of clerks with no hub. No release has it in this form.

**How it showed.** A clerk with no hub copied the other's rows into her ledger after a count, so they got a new time. The rival version kept the sum in doubt. She then imported with `--hub`, which ended that doubt.

**Cause.** A row that the last version had kept that version's time, though the rival had it earlier.

**Fix.** It takes the older of the two, and its part is written again.

**Test.** `EditedLedgersTest.aRivalsCountedRowKeepsItsTimeWhenTheRivalryEnds`.
