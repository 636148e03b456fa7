# An undone sheet put another sheet's new deliveries in doubt

Status: fixed, before any release

**Found by** a tester's script, `undone-sheet-doubts-another-sheets-deliveries`.

**How it showed.** After one undo, each new waybill of an older ledger from the same path put its counted key in doubt.

**Cause.** [The rule for later versions](mended-row-in-next-version-after-undo-counts-twice.md) asked only for the path, and compared keys and amounts even where rows have waybills.

**Fix.** The sheet must have begun after the undo, and two named sheets must share a row. Rows with waybills are compared by those alone.

**Test.** `UnnamedImportsTest.anUndoneListDoubtsNoNewWaybillOfALedgerFromItsPath`. **Cost.** An undone row that is mended into an older ledger looks new.
