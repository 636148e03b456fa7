# After a count, a row whose key is mended is added again

Status: fixed

**Found by** `LedgerModelTest`.

**How it shows.** A ledger with no times has `rice,100` for a delivery of water. The water is counted, and the row is mended. The sum has the 100 twice, with no doubt.

**Cause.** The row took the time of the new file, and so passed for a delivery after the count.

**Fix.** It keeps its time, so it has crossed the count. See [rows-with-no-name.md](../rows-with-no-name.md).

**Test.** `EditedLedgersTest`, with and without `--name-by`.
