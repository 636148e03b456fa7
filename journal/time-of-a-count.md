# The time of a count

This is how 0.3 did it. [Counts](counts.md) replaced it.

`resolve` is given what is on the shelf, and adds the difference from what the hubs have. A record that arrives afterwards may be a new
delivery, or one that was already on the shelf. The logs are the same in both cases, since no unit's log refers to another's. Only the
record's time differs. The options were weighed on paper.

| Option | Verdict |
|---|---|
| Refuse to resolve while a unit is silent | A destroyed unit would keep a doubt for good, and one that was cut off a minute ago is not yet silent |
| Doubt each unit's first record after a correction | Needs no clock, but every resolved sum would come into doubt again on clean data |
| Leave older records out of the sum | A take that was decided before the count may leave after it. A wrong clock would lose deliveries unseen |
| Doubt the correction if a record that it did not see is dated before it | Chosen. A slow clock costs a doubt, and changes no value |

With the check of what it saw, that is one rule: a correction stands while all that it saw still counts, and it saw all that is older.

## Busy sums

A sum that is always being written always has records on their way, and a slow clock dates more of them before the count. No `resolve`
could end its doubt. A fixed margin would miss a delivery that was queued just before the count of a quiet sum. So `resolve` reads a sum
twice, and for each unit that added to it in between, dates the count by that unit's newest head if that is up to 5 minutes earlier,
[less the time that `resolve` has taken](bugs/slow-busy-unit-keeps-doubt.md). Two earlier versions
[missed queued deliveries even with right clocks](bugs/late-waybills-backdate-count.md). The times are in the correction's blob.

On real processes, beside a unit that added 360 records a second with a clock that was a minute slow, `resolve` ended the doubt 10 times of 10.
`OwnRecordsTest.aDoubtEndsThoughAUnitWithASlowClockKeepsAddingToTheSum` fails with no allowance.

## Limits

- A delivery that the count included passes for a new one if it is dated after the count. That is [a limit](bugs/counted-delivery-dated-later.md).
- What moves while `resolve` runs [is added to the count](bugs/resolve-absorbs-later-take.md), unless [its clock is slow](bugs/slow-take-during-resolve.md), which is open.
- A unit whose clock is slow, or a sheet whose rows are dated before the count, brings a right sum into doubt. Each `resolve` ends that
  until the next such record. Sums that nobody has resolved are not touched.
- A correction of 0.2 does not say what it saw, and gets no such check. That is [open too](bugs/late-record-beside-old-resolve.md).

## Costs

`resolve` makes one more fresh read of a sum, and [reads its history](bugs/resolve-absorbs-later-take.md) if a record is dated after the start. A hub now walks all postings of a resolved sum for each read of it, as it did if a forked or
revoked unit had a part. For a sum of a million records, a read took about 200 ms after a `resolve` and 35 ms before, in one run on a crowded
machine. An audit of doubts holds each `add` record of its keys, packed, since it may meet the correction last.

## The models

`DispatchModelTest` failed at seed 3. It resolves to a number that leaves out another unit's queued delivery, and wanted a go once that
had arrived. Its logs are those of the bug, so no rule can pass both. It now demands a no-go exactly there, then one `resolve`, and then
the verdict that it demanded before. Its seeds and draws are the same.

When the rule was made, `StockModelTest` passed 12,000 seeds, and `CarriedStockModelTest` 8,000. At first, at seed 2,623, a unit was restored to the middle of its own carry, after
the hubs had lost the rest. Its next records passed for copies, and one `resolve` at that unit left a doubt. That was
[a bug of its own](bugs/restore-cuts-carry-short.md).
