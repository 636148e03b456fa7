# One ledger under two sheet names counted twice

Status: fixed

**Found by** a tester's script, `one-ledger-under-two-names-counts-twice`.

**How it showed.** Two units with no hub imported one file under two names, and every load counted twice, with no doubt.

**Cause.** `imported_twice` needed one of the two sheets to be unnamed.

**Fix.** In [version 4](../fourth-query-version.md), two sheets are compared by their loads in each sum: by amount and time, and not by text.

**What it cost.** A read of a sum with sheets of two units passes over their rows since the count. Two ledgers whose only rows on a key have one amount and date are in doubt, until either grows or `--separate` is given.

**Test.** `alike.txt`. `LaterVersionTwinTest` holds the index to the merge.
