# A closing "Stock on hand" row was added to its item

Status: fixed

**Found by** a last trial of depot work.

**How it showed.** A ledger ended with one balance for each item. Every sum doubled, and `decide` said go.

**Cause.** Those words were not known. Amounts were compared with the sums of neighbouring rows and of other imports, but not with the key's own rows above.

**Fix.** The words are known. `RunningSums` also finds a row that equals the sum of several above it, and lacks a number that they all have. It is listed when it first comes. The sum alone is not enough, since a ledger that only grows would be refused by chance. What that leaves is in the manual's limits.

**Test.** `ClosingBalancesTest`.
