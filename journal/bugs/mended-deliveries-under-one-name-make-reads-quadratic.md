# Many deliveries that are mended from one name stop a sum from being read

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** After 1,000 deliveries named `pending` had each got their number, a hub gave no answer for the sum in 60 s. No release had the bug.

**Cause.** The search for a [delivery's versions](../deliveries.md) was remembered in a cache of 4,096 entries, which a large delivery overflowed. Each small delivery also read all its namesakes again.

**Fix.** Those searches are kept until the read ends.

**Test.** `BoundedReadsTest.deliveriesThatAreMendedFromOneNameCostInProportion`.

**Cost.** Such a read has memory in proportion to the renamed adds that it judges.
