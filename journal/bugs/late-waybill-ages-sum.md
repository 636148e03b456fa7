# A late waybill makes a sum look old

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** A waybill of last week, entered after today's, made the sum fail `@age<=6h`.

**Cause.** A part of a sum carries the time at its unit's highest position, not its newest time.

**Fix.** `@age` now goes by [a query for the newest report](../age-of-a-sum.md).

**Test.** `DoubtsTest.aLateWaybillDoesNotAgeASum`, which fails without the fix. The script exits with 0.
