# `resolve` ends the doubt on a doubled sum and leaves it doubled

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** The key also had a stocktake under `set`.

**Cause.** It wrote the `set` value, and superseded the doubts of both.

**Fix.** It settles one of the two, and leaves the other with its doubts. A whole number settles a sum in doubt
first.

**Test.** `OwnRecordsTest.aDoubledSumBesideAStocktakeIsCorrectedOrStaysInDoubt`. It fails without the fix.
The script exits with 0.

**Cost.** None.
