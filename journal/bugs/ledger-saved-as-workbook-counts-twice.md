# A ledger counted twice once it was saved as a workbook

Status: fixed

**Found by** the script `ledger-saved-as-workbook-counts-twice`, in the review of 0.5.0.

**How it showed.** It came under a second sheet name, with `--hub`, and water was 340 for 170.

**Cause.** Sheets were compared by hashes of their rows' text, and a workbook spells dates otherwise.

**Fix.** A sheet record also has a sample of its loads, by key, amount and minute. See [the one comparison](../one-comparison.md).

**What it cost.** Sixteen numbers in each sheet record. A sheet of 0.5.0 has none until its next version.

**Test.** `VersionCheckTest.oneLedgerUnderTwoNamesIsKnownByItsLoads`.
