# Rows that came back to a ledger passed for new

**Found by** the script `ledger-rows-that-return-count-twice`.

**How it showed.** A filtered version left out old rows, the key was counted, and the whole ledger was then added to the count.

**Cause.** Returning rows took the new file's time. The model also showed that a second unit knew no version before an undo, even with a hub.

**Fix.** A row of an older version takes its old time. After an undo, the versions are read at the hub.

**Test.** `EditedLedgersTest.aRowThatWasLeftOutDuringACountIsNoNewDelivery`, and `LedgerModelTest`.

**Cost.** A returning row with no name also puts a count from before it left in doubt.
