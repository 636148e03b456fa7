# A stocktake that is written with `set` blocks every take

Status: fixed

**Found by** a review of the design, on real processes.

**How it showed.** The manual said to use `set` for a stocktake. After 500 delivered, 430 set and 200 delivered, the key read 430 and 700 with no doubt, and no take was a go.

**Cause.** Each op of a key has its own value, and no op could state a sum.

**Fix.** A whole number that is set beside a sum is the doubt `two_ops`. [A count](../counts.md) states the sum, and supersedes that number.

**Test.** `CounterTest.aCountReplacesAStocktakeThatWasWrittenWithSet`.
