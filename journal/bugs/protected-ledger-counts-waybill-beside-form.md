# In a protected kind, a waybill counted beside its form

Status: fixed

**Found by** the script `protected-ledger-counts-waybill-beside-form`, in the review of 0.5.0.

**How it showed.** A report and a ledger's column "Waybill" had one load, which counted twice with no doubt.

**Cause.** Rows of a protected kind cite nothing, and nothing took the place of that.

**Fix.** Their cells are compared with the names on record. A first version with such a column is also asked for `--name-by`. See [the one comparison](../one-comparison.md).

**What it cost.** That question.

**Test.** `CitedLoadsTest.aNumberInAnyColumnIsComparedWithTheLoadsOnRecord` and `noOtherCellIsStoredAndNoneOfAProtectedKind`.
