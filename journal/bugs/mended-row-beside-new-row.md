# After a count, a mended row beside a new row with its old amount gives a wrong sum

Status: fixed

**Found by** checking the argument in [record-version-2.md](../record-version-2.md) on real processes.

**How it shows.** A ledger with no names or times has `100, 70` for one key, and the shelf is counted as 120. The first row is mended to 50, and 100 more arrive:
`50, 70, 100`. The sum is 170 with no doubt, and the shelf holds 220.

**Cause.** Such a row is named by its amount and its place among equal rows, so the order of the file is lost. The new 100 passes for the counted one, and the 50 for new.
The argument that this is the file of one insertion holds only where the key's rows from the mended one on are all equal, as in `100, 100`. Here the old rows
are no subsequence of the new ones, so the importer could tell.

**Fix.** A row keeps the name that it had in the last version, and no other row gets that. [rows-with-no-name.md](../rows-with-no-name.md) has the design and the rest of this kind.

**Test.** `EditedLedgersTest`, of which 67 cases failed before, `LedgerModelTest` and `ShelfModelTest`.
