# A delivery that a count included is added again if it is dated after the `resolve`

Status: a limit, stated in [Limits](../../docs/reference/limits.md)

**Found by** the fixing of [given-back-records-count-after-resolve](given-back-records-count-after-resolve.md), as its limit.

**How it shows.** On real processes: the desk counts 200 and resolves the sum. The depot then types in the waybill for 100 that were already on the
shelf. The sum is 300, `complete`, with no doubt. With the waybill's true `time` it is in doubt. The same happens to a queued record whose clock
is ahead of the desk's by more than it was early. A unit that adds to the sum while `resolve` reads it is
[judged by its newest head](../time-of-a-count.md#busy-sums), so it also happens to what that unit wrote while that head was on its way. A record that `resolve` has read is affected only if it is dated
[while the command ran](resolve-absorbs-later-take.md), or came between its reads.

**Cause.** Only a record's time says on which side of a count it lies.

**Why no fix exists.** Take a second day on which the 100 really come after the count, and are typed in at the same moment. Every log has the same
bytes, and every message comes at the same time. The true sum is 200 on one day and 300 on the other. Any rule gives both one answer, so it
can only doubt every delivery that follows a `resolve`. Then a depot would have to be counted again after each.

These would narrow it, and were weighed on paper:

| Option | Why not |
|---|---|
| Doubt a unit's first record after a count, if the unit was silent then | A unit that is run by commands is nearly always silent, so clean sums would come into doubt |
| Doubt records that are dated up to some margin after the count | A busy sum always has one, so its doubt could not end |
| Make no allowance for a busy unit | It closes only the last case, and no doubt could end while a unit with a slow clock or link kept writing |

**What 0.4 adds.** The argument stands for counts too, since the two days still have the same bytes. But a person can now make them differ: `count --includes WB-881` takes in a waybill whenever it is typed in, and
whatever its time. The allowance for busy units is gone, and so is that case.

**Test.** `CounterTest.aWaybillThatTheCountIncludesIsNotAddedWhateverItsTime`. `aLateWaybillIsNoSignOfASlowClockAndOneThatIsDatedAheadPassesForNew` shows the limit.
