# A new ledger under a renamed one's old name puts its keys in doubt

Status: open

**Found by** a test of [renamed sheets](renamed-sheet-lets-stale-copy-reopen-road.md).

**How it shows.** A ledger with `--name-by` is renamed from `s` to `january`, and a new one starts as `s`. The sums are right, but each key of `january` is in doubt until it is counted. A new name for the new ledger avoids it.

**Cause.** The doubt `dropped_row` sees that `s` once had those waybills and now lacks them. It looks only at the sheet's current record, and not at the renaming between the two.

**Weighed.** To spare a row that another sheet lists would hide a waybill that is mended in one ledger and still stands in another, which is a wrong sum. The right rule needs a sheet's past records, in the merge, the index and the second checker.

**Test.** `VersionCheckTest.aNewLedgerUnderThatNameRaisesNoDoubt`, which is expected to fail.
