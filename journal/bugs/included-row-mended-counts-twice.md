# A row that a count included was added again once mended

Status: fixed

**Found by** the script `sums/included-row-mended-counts-twice`, on release 0.4.0.

**How it showed.** A count of 580 named a ledger's row with `--includes`. That row was mended to 480, and the sum became 1,060 with no doubt.

**Cause.** `SumDoubtFinder.hasLostRow` looked only at rows that the count had seen.

**Fix.** In [version 2 of a query](../query-version-2.md), it also looks at rows that the count included.

**Test.** That script is now right.
