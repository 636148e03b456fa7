# Small questions waited for the table of a whole kind

**Found by** `muster large-store` at 200 GB, and by timing other commands on its store.

**How it showed.** `query --contested` timed out on a kind of 1.2 million log entries, which can have no contested key. So did a filter on a prefix with 2,700 records, and the count of one key,
in a kind of 84 million. A filter on one long key took time by the square of its length.

**Cause.** Any question past 128 rows took its kind's table, whatever that cost. So did the check that a kind exists.

**Fix.** [The index is tried first](../rent-or-buy-a-table.md), for as long as the table would cost more.

**Tests.** In `KindTablesTest`: `aKindWithNoSetsHasNoContestedKeysWhateverItsTableLacks`, `aPrefixNeedsNoTableIfItIsASmallPartOfTheStore` and `aLaterPageWithinALongSeriesNeedsTheTableOnlyIfMatchesAreRare`.
