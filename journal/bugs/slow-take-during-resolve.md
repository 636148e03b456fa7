# A take by a slow clock is lost if it is made while `resolve` runs

Status: fixed for a count from a proof; with no proof, [fixed but for two seconds](count-swallows-record-of-wrong-clock.md), which is stated in [Limits](../../docs/reference/limits.md)

**Found by** the fixing of [resolve-absorbs-later-take](resolve-absorbs-later-take.md), as its limit.

**How it shows.** The desk counts 100 and starts `resolve`. Before that has read the sum, a unit whose clock is a minute slow takes 60. The sum is 100 for 40, with no doubt.
A take that comes after the read brings a doubt.

**Cause.** The take is dated before the count, and the correction saw it.

**Why 0.3 had no fix.** Take a second day on which that unit's clock is right, and it took the 60 a minute before the count. Its record and its head have the same bytes, and a slow link brings them to
the hubs at the same moment. The true sum is 40 on one day and 100 on the other. On paper, a doubt for each older record that arrives during the run would cover both. But a busy sum
always has one, and one in the first read cannot be told from those that were there before.

**Fix.** The two days differ in one thing that the person can record: what the hubs had before the counting began. With `count --seen PROOF` the take is outside `covers`, so it is subtracted whatever
its time, and the sum is in doubt until someone says that it came later.

**Test.** `CounterTest.aTakeByASlowClockDuringTheCountingIsSubtracted`.
