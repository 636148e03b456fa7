# A ledger's sum was wrong with no doubt in two stories of the model

**Found by** a long run of `LedgerModelTest`.

**How it showed.** The `ROUGH` stories of seeds 873 and 1809 had a wrong sum with no doubt and no excuse.

**Cause.** Both are one story. A filter leaves a row out, and it returns with another remark, so the importer takes it for a new delivery. Its key is mended later, and its amount is added to a count that had its goods. The model excused the row's first key, and not its second.

**Fix.** The importer cannot tell that story from a deletion and a new delivery: [both are set out here](../rows-with-no-name.md#what-is-left). Tracing showed a case beside it that it can tell: a row that returns with another key or amount, but with other cells that only it has had. That row now takes its old time, and the model no longer excuses it. Each excuse now follows its line, and pardons only that line's amount.

**Test.** `EditedLedgersTest.norIsOneThatWasMendedWhileItWasLeftOut`, and `LedgerModelTest`.

**Cost.** One needless doubt if a new row has the other cells of a single row that was deleted before a count.
