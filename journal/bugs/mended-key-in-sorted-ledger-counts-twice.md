# A row that moved when its key was mended passed for new

**Found by** the script `mended-key-in-sorted-ledger-counts-twice`.

**How it showed.** 500 of water were typed as rice. After a count the row was mended and sorted, and added again.

**Cause.** The importer paired rows by edit distance, which sees no moves, and it hashed the key among the other cells.

**Fix.** `RowAlignment` is deleted. A row that is no exact copy takes the time of the rows that went. See [rows with no name](../rows-with-no-name.md).

**Test.** `EditedLedgersTest.norIsOneThatMovedWhenItsKeyWasMended`, and `LedgerModelTest`.

**Cost.** See [rows with no name](../rows-with-no-name.md).
